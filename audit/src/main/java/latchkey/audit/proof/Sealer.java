package latchkey.audit.proof;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import latchkey.audit.Batch;
import latchkey.audit.EndedRuns;
import latchkey.audit.Ranges;
import latchkey.audit.Stored;
import latchkey.audit.disk.Checksummed;
import latchkey.linux.DurableFile;

/**
 * Has a store member sign what a run that crashed has left unsigned. The member says no more than
 * that its region held these records then. For one thread, which it blocks.
 */
public final class Sealer {
  /** How far it looks back for a checkpoint. A run signs every 10,240 records at the latest. */
  private static final int[] LOOKS_BACK = {16, 1024, 32_768};

  /** A member that is being refilled would otherwise seal each crash of the last year again. */
  private static final long OLDEST_MS = Duration.ofDays(7).toMillis();

  private static final int MOST_RUNS_AT_ONCE = 100;

  private final String member;
  private final EndedRuns runs;
  private final Signer signer;
  private final LongSupplier clock;
  private final Path file;
  private final Consumer<List<String[]>> log;

  /** The last records of the runs that need nothing more. The file has them too. */
  private Ranges done;

  private Ranges seenLast = Ranges.NONE;

  /**
   * @param log keeps checkpoints with these fields in the member's own log, or throws
   */
  public Sealer(
      String member,
      EndedRuns runs,
      Signer signer,
      LongSupplier clock,
      Path folder,
      Consumer<List<String[]>> log) {
    this.member = member;
    this.runs = runs;
    this.signer = signer;
    this.clock = clock;
    this.log = log;
    file = folder.resolve(".sealed");
    done = recall(file);
  }

  /** Call it every few seconds. It seals the runs that had the same end at the last call. */
  public void pass() throws IOException, ExecutionException, InterruptedException {
    Ranges last = runs.lastRecords().get();
    List<Ranges.Range> due =
        last.within(seenLast).minus(done).list().stream().limit(MOST_RUNS_AT_ONCE).toList();
    seenLast = last;
    if (due.isEmpty()) {
      return;
    }
    var seals = new ArrayList<String[]>();
    for (Ranges.Range end : due) {
      for (Statement seal : sealsOf(unsignedBefore(end))) {
        seals.add(Checkpoint.fieldsOf(seal, signer.key().get()));
      }
    }
    if (!seals.isEmpty()) {
      log.accept(seals);
    }
    done = done.plus(new Ranges(due));
    DurableFile.replace(file, Checksummed.text(done));
  }

  /** Nothing for a run that has no checkpoints, as before release 0.7.0. */
  private Collection<Stored> unsignedBefore(Ranges.Range last)
      throws ExecutionException, InterruptedException {
    var tail = new TreeMap<Long, Stored>();
    long unread = last.end();
    for (int records : LOOKS_BACK) {
      long from = Math.max(0, last.end() - records);
      read(last, from, unread, tail);
      unread = from;
      if (tail.isEmpty() || tail.lastEntry().getValue().timeMs() < clock.getAsLong() - OLDEST_MS) {
        break;
      }
      OptionalLong signedUntil =
          tail.values().stream().flatMapToLong(it -> endSignedBy(it).stream()).max();
      if (signedUntil.isPresent()) {
        read(last, Math.max(signedUntil.getAsLong(), from - LOOKS_BACK[2]), from, tail);
        Collection<Stored> rest = tail.tailMap(signedUntil.getAsLong()).values();
        return rest.stream().allMatch(it -> Checkpoint.isClaimedBy(it.json())) ? List.of() : rest;
      }
    }
    return List.of();
  }

  private void read(Ranges.Range run, long first, long end, NavigableMap<Long, Stored> into)
      throws ExecutionException, InterruptedException {
    Ranges wanted = first < end ? Ranges.of(run.server(), run.run(), first, end) : Ranges.NONE;
    while (!wanted.isEmpty()) {
      Batch batch = runs.read(wanted).get();
      if (!batch.ranges().overlaps(wanted)) {
        return;
      }
      batch.records().forEach(it -> into.put(it.seq(), it));
      wanted = wanted.minus(batch.ranges());
    }
  }

  /** Where the unsigned records start, if this is a checkpoint of its own run. */
  private static OptionalLong endSignedBy(Stored record) {
    try {
      Statement statement =
          Checkpoint.isClaimedBy(record.json()) ? Checkpoint.in(record.json()).statement : null;
      return statement == null || statement.isSeal()
          ? OptionalLong.empty()
          : OptionalLong.of(statement.isLast() ? Long.MAX_VALUE : statement.end());
    } catch (GeneralSecurityException _) {
      return OptionalLong.empty();
    }
  }

  /** Numbers are missing where a batch was refused, and each gap starts another seal. */
  private List<Statement> sealsOf(Collection<Stored> records) {
    var seals = new ArrayList<Statement>();
    var adjacent = new ArrayList<Stored>();
    for (Stored record : records) {
      if (!adjacent.isEmpty()
          && (record.seq() != adjacent.getLast().seq() + 1
              || adjacent.size() == Notary.MOST_STRETCHES * Stretch.MOST_RECORDS)) {
        seals.add(sealOf(adjacent));
        adjacent.clear();
      }
      adjacent.add(record);
    }
    if (!adjacent.isEmpty()) {
      seals.add(sealOf(adjacent));
    }
    return seals;
  }

  private Statement sealOf(List<Stored> records) {
    var hasher = new Hasher();
    var stretches = new ArrayList<Stretch>();
    for (List<Stored> some :
        records.stream().gather(Gatherers.windowFixed(Stretch.MOST_RECORDS)).toList()) {
      some.forEach(it -> hasher.add(hasher.hashOf(it.json(), 0, it.json().length())));
      stretches.add(hasher.end(some.getFirst().seq(), Stretch.Kind.KEPT));
    }
    Stored first = records.getFirst();
    long oldestMs = records.stream().mapToLong(Stored::timeMs).min().orElseThrow();
    return new Statement(
        first.server(),
        first.run(),
        first.seq(),
        stretches,
        "",
        oldestMs,
        oldestMs,
        clock.getAsLong(),
        signer.level().getAsInt(),
        signer.retentionMs(),
        false,
        member);
  }

  /** Without the file, it only looks at each run again. */
  private static Ranges recall(Path file) {
    try {
      return Checksummed.parse(Files.readString(file));
    } catch (IOException | IllegalArgumentException _) {
      return Ranges.NONE;
    }
  }
}
