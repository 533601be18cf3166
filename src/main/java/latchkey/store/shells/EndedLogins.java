package latchkey.store.shells;

import java.util.List;
import java.util.stream.Stream;

/**
 * The recent logins of a line that has emptied, on a device that opens shells with no exec request.
 * A further session may have taken such a login's place in the count, while the start record of its
 * first is still on its way. They bar nothing unless a start comes that no login explains.
 *
 * @param named oldest first
 */
public record EndedLogins(List<LineLogins.Named> named) {
  public static final EndedLogins NONE = new EndedLogins(List.of());

  private static final int MOST = 64;

  boolean isEmpty() {
    return named.isEmpty();
  }

  LineLogins logins() {
    return new LineLogins(named, List.of(), false, false, 0, 0);
  }

  EndedLogins plus(LineLogins more, long nowMs) {
    int tooMany = Math.max(0, named.size() + more.named().size() - MOST);
    return new EndedLogins(
            Stream.concat(named.stream(), more.named().stream()).skip(tooMany).toList())
        .tidied(nowMs);
  }

  EndedLogins after(NewMarks marks) {
    return isEmpty() ? this : new EndedLogins(logins().after(marks).named());
  }

  EndedLogins tidied(long nowMs) {
    List<LineLogins.Named> recent =
        Lists.keeping(named, it -> nowMs - it.openedAtMs() <= Shell.LATEST_START_MS);
    return recent.isEmpty() ? NONE : new EndedLogins(recent);
  }
}
