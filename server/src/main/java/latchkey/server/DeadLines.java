package latchkey.server;

import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import latchkey.feed.View;
import latchkey.model.Line;
import latchkey.model.LoginName;
import latchkey.model.Refusal;
import latchkey.model.Subject;
import latchkey.store.LineSummary;
import org.jspecify.annotations.Nullable;

/** The lines that their shards last denied because of a mark. Any thread may call it. */
final class DeadLines {
  static final int MAX_LINES = 20_000;

  private static final Set<Refusal> BY_A_MARK =
      EnumSet.of(Refusal.REVOKED, Refusal.BARRED, Refusal.LOCKED, Refusal.DEVICE_LOCKED);

  /** The one that was asked about longest ago comes first. */
  private final SequencedMap<Line, Refusal> reasons = new LinkedHashMap<>(16, 0.75f, true);

  synchronized void note(Line line, LineSummary summary) {
    summary
        .refusal()
        .filter(BY_A_MARK::contains)
        .ifPresentOrElse(reason -> reasons.put(line, reason), () -> reasons.remove(line));
    if (reasons.size() > MAX_LINES) {
      reasons.pollFirstEntry();
    }
  }

  /** Null unless the shard's last word was such a denial. A new login may have come since. */
  synchronized @Nullable Refusal lastReason(Line line) {
    return reasons.get(line);
  }

  /** Whether no login can follow that denial, since a tag that a mark has hit never returns. */
  static boolean isFinal(Line line, Refusal reason, View view) {
    LoginName name = line.loginName();
    if (!name.isTagged() || view.names().isStanding(name, line.device())) {
      return false;
    }
    // A lock that was only local may have been dropped, and then retired nothing.
    return switch (reason) {
      case LOCKED -> view.marks().lockOn(Subject.principal(line.user())) != 0;
      case DEVICE_LOCKED -> view.marks().lockOn(Subject.device(line.device())) != 0;
      default -> true;
    };
  }
}
