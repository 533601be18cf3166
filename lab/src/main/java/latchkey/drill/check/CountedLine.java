package latchkey.drill.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import latchkey.drill.check.Line.Kind;
import latchkey.drill.history.Run;

/** The logins of one {@link Line} below feature level 5, and the bars that they may raise. */
final class CountedLine {
  /** A line with more logins than this since it was last empty need not remember each. */
  private static final int MOST_REMEMBERED = 256;

  final Kind kind;

  private final List<Login> logins = new ArrayList<>(1);
  private List<Bar> bars = List.of();
  private List<Login> revokedWhileOpen = List.of();
  private long coarseFromUs = Times.NEVER;
  private List<Span> crowded = List.of();

  CountedLine(Kind kind) {
    this.kind = kind;
  }

  void add(Login login) {
    if (login.mayOpenUs() != Times.NEVER) {
      logins.add(login);
    }
  }

  /**
   * Called once the line has all its logins. It is divided into stretches, between which it was
   * surely empty or taken over.
   *
   * @param shardHasUs by when the device's shard has a mark, given when it was saved
   */
  void findBars(Run run, LongUnaryOperator shardHasUs) {
    if (kind == Kind.UNASKED) {
      return;
    }
    logins.sort(Comparator.comparingLong(Login::mayOpenUs));
    int first = 0;
    long endedUs = Long.MIN_VALUE;
    long openedUs = Long.MIN_VALUE;
    for (int i = 0; i < logins.size(); i++) {
      var login = logins.get(i);
      boolean replaces = kind == Kind.UNIQUE_PORT && login.namedUs() > openedUs;
      if (replaces) {
        logins.subList(first, i).replaceAll(earlier -> earlier.replacedBy(login.openedUs()));
      }
      if (replaces || login.mayOpenUs() > endedUs) {
        findBars(logins.subList(first, i), shardHasUs);
        first = i;
        endedUs = Long.MIN_VALUE;
      }
      endedUs = Math.max(endedUs, login.endedUs());
      openedUs = Math.max(openedUs, login.openedUs());
      if (kind == Kind.SHARED) {
        long forgetsUs = i - first < MOST_REMEMBERED ? login.mayOutliveUs(run) : login.mayOpenUs();
        coarseFromUs = Math.min(coarseFromUs, forgetsUs);
      }
    }
    findBars(logins.subList(first, logins.size()), shardHasUs);
    if (kind == Kind.SHARED) {
      revokedWhileOpen =
          logins.stream().filter(it -> it.revocation().savedUs() < it.stopSentUs()).toList();
    }
  }

  /**
   * One login can carry several shells, and no record says whose it is. So a mark on any login of a
   * stretch may bar the line until the stretch ends.
   */
  private void findBars(List<Login> stretch, LongUnaryOperator shardHasUs) {
    long endedUs = Long.MIN_VALUE;
    long openedUs = Long.MIN_VALUE;
    for (var login : stretch) {
      endedUs = Math.max(endedUs, login.endedUs());
      openedUs = Math.max(openedUs, login.openedUs());
    }
    if (kind == Kind.SHARED && stretch.size() > MOST_REMEMBERED) {
      var span = new Span(stretch.get(MOST_REMEMBERED).mayOpenUs(), endedUs);
      crowded = Stream.concat(crowded.stream(), Stream.of(span)).toList();
    }
    for (var login : stretch) {
      var revocation = login.revocation();
      if (revocation.fromUs() <= endedUs && revocation.fromUs() != Times.NEVER) {
        long knownUs = shardHasUs.applyAsLong(revocation.savedUs());
        bars = bars.isEmpty() ? new ArrayList<>(1) : bars;
        bars.add(
            new Bar(
                new Span(Math.max(login.mayOpenUs(), revocation.fromUs()), endedUs),
                kind == Kind.SHARED ? knownUs : Math.min(knownUs, openedUs),
                revocation));
      }
    }
  }

  /** What marks on the line's own logins may have raised. */
  List<Bar> bars() {
    return bars;
  }

  /** From when the store may know only whose this line is, and not which logins it had. */
  long coarseFromUs() {
    return coarseFromUs;
  }

  /** Whether the store may have had too many logins here to know whose a logout ends. */
  boolean mayBeCrowded(Span when) {
    return crowded.stream().anyMatch(span -> span.extendedBy(Times.LINE_CACHE).overlaps(when));
  }

  /** A request names no shell, so while a revoked one is open here, every permit is that one's. */
  Duty byRevokedShells(Request request, Cluster cluster) {
    for (var login : revokedWhileOpen) {
      long savedUs = login.revocation().savedUs();
      if (login.surelyOpen().contains(request.when())
          && cluster.deadlineUs(request, savedUs) < request.when().fromUs()) {
        return new Duty.Revoked("a revoked shell is open on the line", savedUs, Cause.BAR);
      }
    }
    return new Duty.Permit();
  }

  /**
   * Whether the records allow that this request is from a shell with a live login. A shell that may
   * be open can belong to any login that came before its start record.
   */
  boolean mayHaveLiveShell(Request request, Cluster cluster) {
    var when = request.when();
    long lastCountedUs =
        logins.stream()
            .filter(login -> login.mayBeOpen().extendedBy(Times.LINE_CACHE).overlaps(when))
            .mapToLong(Login::countedUs)
            .reduce(Long.MIN_VALUE, Math::max);
    return logins.stream()
        .anyMatch(
            login ->
                login.mayOpenUs() <= Math.min(lastCountedUs, when.toUs())
                    && !(login.byAge(cluster.run, when) instanceof Duty.Deny)
                    && cluster.deadlineUs(request, login.revocation().savedUs()) >= when.fromUs()
                    && (kind == Kind.SHARED
                        || login.mayBeOpen().extendedBy(Times.LINE_CACHE).overlaps(when)));
  }

  Stream<String> describe(Span when) {
    return Stream.concat(
        Login.describeNearest(logins, kind, when),
        bars.stream().filter(bar -> bar.stands().overlaps(when)).limit(3).map(Bar::toString));
  }
}
