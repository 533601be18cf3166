package latchkey.directory;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import latchkey.consensus.Done;
import latchkey.directory.ListedServer.Run;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;

/**
 * Every server that has reported to the directory. It is no part of the view, so a report moves no
 * index and reaches no mirror.
 */
final class ServerRegister {
  /** For one server. Past this, its shortest run is forgotten. */
  static final int MOST_RUNS = 64;

  /** {@code startedMs} tells the server's present run from its others. */
  private record Entry(ListedServer server, long startedMs) {}

  private static final Codec<Entry> ENTRIES = Codec.of(Entry.class);

  private final Map<String, Entry> entries = new TreeMap<>();

  /** A server's first run here stands for all that it had before it was listed. */
  Done take(DirectoryCommand.Enlist report, long nowMs, int level) {
    Entry known = entries.get(report.server());
    var runs = new ArrayList<Run>(known == null ? List.of() : known.server().runs());
    if (known == null) {
      runs.add(new Run(0, Long.MAX_VALUE, report.last()));
    } else if (known.startedMs() == report.startedMs()) {
      Run same = runs.removeLast();
      runs.add(new Run(same.fromMs(), Long.MAX_VALUE, report.last().or(same::last)));
    } else {
      Run ended = runs.removeLast();
      if (ended.last().isPresent()) {
        runs.add(new Run(ended.fromMs(), report.startedMs(), ended.last()));
      }
      if (runs.size() == MOST_RUNS) {
        runs.remove(
            Collections.min(runs, Comparator.comparingLong(it -> it.untilMs() - it.fromMs())));
      }
      runs.add(new Run(report.startedMs(), Long.MAX_VALUE, report.last()));
    }
    var server = new ListedServer(report.server(), report.region(), nowMs, List.copyOf(runs), 0);
    entries.put(server.id(), new Entry(server, report.startedMs()));
    if (Feature.MISSED_SERVERS.isOnAt(level)) {
      entries.replaceAll(
          (_, it) ->
              isNewlyMissed(it.server(), report.region(), nowMs)
                  ? new Entry(it.server().missedAt(nowMs), it.startedMs())
                  : it);
    }
    return Done.DONE;
  }

  private static boolean isNewlyMissed(ListedServer server, String region, long nowMs) {
    return server.missedAtMs() == 0
        && server.region().equals(region)
        && nowMs > server.seenAtMs() + 2 * ListedServer.PERIOD_MS;
  }

  DirectoryRequest.Servers during(long fromMs, long untilMs) {
    return new DirectoryRequest.Servers(
        entries.values().stream().map(it -> it.server().during(fromMs, untilMs)).toList());
  }

  FrozenPart freeze() {
    return FrozenPart.of(ENTRIES, entries.values()).onlyWith(Feature.SERVER_REGISTER);
  }

  void restore(DataInputStream in, int level) throws IOException {
    entries.clear();
    if (Feature.SERVER_REGISTER.isOnAt(level)) {
      ENTRIES.readAll(in).forEach(it -> entries.put(it.server().id(), it));
    }
  }
}
