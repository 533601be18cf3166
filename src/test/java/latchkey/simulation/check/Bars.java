package latchkey.simulation.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.simulation.world.Box;
import latchkey.simulation.world.History;
import latchkey.simulation.world.LineKey;
import latchkey.simulation.world.Login;
import latchkey.simulation.world.Move;
import latchkey.simulation.world.Region;

/**
 * Every cause that the design allows for a bar. These excuse the denial of a good shell, the
 * refusal of a login and a numbered name. Nothing here excuses a permit.
 */
final class Bars {
  private final Judge judge;
  private final Revocations revocations;
  private final Moves moves;
  private final Map<LineKey, LineHistory> lines = new HashMap<>();
  private final Map<String, List<Login>> byPrincipal;

  Bars(Judge judge) {
    this.judge = judge;
    revocations = judge.revocations();
    moves = judge.moves();
    List<Login> logins = judge.world().history().logins;
    logins.stream()
        .collect(groupingBy(LineKey::of, LinkedHashMap::new, toList()))
        .forEach(
            (key, typed) -> lines.put(key, new LineHistory(typed, judge.world(), revocations)));
    byPrincipal =
        logins.stream().filter(Evidence::mayHaveOpened).collect(groupingBy(Login::principal));
  }

  LineHistory lineOf(Login login) {
    return lines.get(LineKey.of(login));
  }

  /** The principal's logins that may have opened by then, on this box or its kin. */
  List<Login> loginsOf(String principal, Box box, long byMs) {
    return byPrincipal.getOrDefault(principal, List.of()).stream()
        .filter(login -> login.firstSentMs() <= byMs && Moves.areKin(login.box(), box, byMs))
        .toList();
  }

  /** Whether the login's line may have been barred at some time from its redemption to then. */
  boolean mayBar(Login login, long serverIndex, long byMs) {
    if (login.box().isJunos()) {
      return false;
    }
    long mintedMs = login.mint().attempt().sentMs();
    return new Blackouts(judge).mayBar(login, byMs)
        || (mayMeetABar(login, moves.since(login.mint(), login.box(), serverIndex, byMs), byMs)
            && (mayBarEveryName(login.principal(), login.box(), mintedMs, byMs)
                || mayBarItsLine(login, byMs)));
  }

  /**
   * The same for a shell that is open on a box whose record has at most had a new address since.
   * What a move takes out of use is no cause then.
   */
  boolean mayDeny(Login login, long byMs) {
    if (login.box().isJunos()) {
      return mayBeRevoked(login, byMs);
    }
    return new Blackouts(judge).mayBar(login, byMs)
        || (mayMeetABar(login, Stream.empty(), byMs)
            && (mayBarCoarsely(login.principal(), login.box(), byMs, Stream.empty())
                || mayBarItsLine(login, byMs)
                || mayShareItsLineThroughASwap(login, byMs)));
  }

  /** Whether a listing may have only a row for the shells of the login's principal. */
  boolean mayBeUnnamed(Login login, long byMs) {
    return mayBeCoarse(login, byMs);
  }

  /**
   * A Linux host opens a further session on a closed line too, since it only looks the user up. Its
   * start may be any forgotten login's, so any mark on the principal bars it.
   */
  boolean mayBarAClosedLine(Login login, long byMs) {
    return login.box().isLinux()
        && new Evidence(judge.world().history()).mayBeClosedWhileOpen(login, byMs)
        && lineOf(login).logins.stream().anyMatch(it -> mayHaveAStrayStart(it, byMs))
        && revocations.mayConcern(login.principal(), login.box(), 0, byMs);
  }

  private boolean mayHaveAStrayStart(Login login, long byMs) {
    return new Evidence(judge.world().history())
        .closesOf(login)
        .anyMatch(
            close ->
                login.shells.stream()
                    .flatMap(shell -> shell.starts.stream())
                    .anyMatch(
                        start ->
                            close.attempt().sentMs() <= start.endedMs() && start.sentMs() <= byMs));
  }

  /** A record takes its lines to its new address, where they do not empty if its box has stayed. */
  private boolean mayShareItsLineThroughASwap(Login login, long byMs) {
    List<Login> alike =
        loginsOf(login.principal(), login.box(), byMs).stream()
            .filter(other -> other.caller().user().equals(login.caller().user()))
            .filter(other -> other.caller().remoteAddress().equals(login.caller().remoteAddress()))
            .toList();
    return alike.stream().anyMatch(other -> mayBeRevoked(other, byMs))
        && mayBeLeftByASwap(alike, login.box(), byMs);
  }

  private boolean mayBeLeftByASwap(List<Login> logins, Box box, long byMs) {
    return moves
        .of(box, byMs)
        .anyMatch(move -> move.kind == Move.Kind.SWAP_ADDRESSES && mayStrand(move, logins));
  }

  private boolean mayBeRevoked(Login login, long byMs) {
    return revocations.mayKill(login.mint(), byMs) || mayHaveMissedMarks(login.firstSentMs(), byMs);
  }

  /** The name that a mint gives is free at that time. */
  private boolean mayMeetABar(Login login, Stream<Move> racing, long byMs) {
    var minting = login.mint().attempt();
    boolean usesItsName =
        login.caller().user().equals(minting.value().user())
            && minting.sentMs() >= judge.world().history().upgradedMs;
    return !usesItsName || racing.findAny().isPresent() || hasRaced(login, byMs);
  }

  private boolean mayBarItsLine(Login login, long byMs) {
    return lineOf(login).logins.stream()
        .filter(other -> other.firstSentMs() <= byMs && !surelyReplaces(login, other))
        .anyMatch(other -> mayHoldABar(other, login.firstSentMs(), byMs));
  }

  /** Whether the mint may have found its principal's plain name barred. */
  boolean mayBarThePlainName(History.Mint mint, Box box) {
    String principal = mint.signIn().principal();
    long fromMs = mint.attempt().beganMs();
    long toMs = mint.attempt().endedMs();
    if (box.isJunos() && moves.of(box, toMs).findAny().isEmpty()) {
      return false;
    }
    return new Blackouts(judge).mayBar(mint, box, principal, toMs)
        || mayBarEveryName(principal, box, fromMs, toMs)
        || loginsOf(principal, box, toMs).stream()
            .filter(login -> login.caller().user().equals(principal))
            .filter(login -> !login.box().hasOwnPorts() || hasMoved(login, toMs))
            .anyMatch(login -> mayHoldABar(login, fromMs, toMs));
  }

  /**
   * Whether anything but a move that can raise a bar may have reached the shard after the mint. The
   * late start record of a shell that is known only coarsely is one such thing.
   */
  private boolean hasRaced(Login login, long byMs) {
    var minting = login.mint().attempt();
    return revocations.mayConcern(login.principal(), login.box(), minting.markIndex(), byMs)
        || mayHaveMissedMarks(minting.sentMs(), byMs)
        || lineOf(login).logins.stream()
            .filter(other -> other != login && mayBeCoarse(other, byMs))
            .anyMatch(other -> Evidence.settledMs(other) >= minting.sentMs());
  }

  /** A line remembers each login until it is empty, and a mark or a move bars it until then. */
  private boolean mayHoldABar(Login login, long fromMs, long toMs) {
    return lineOf(login).emptiedMs(login) >= fromMs
        && (mayBeRevoked(login, toMs) || hasMoved(login, toMs));
  }

  private boolean hasMoved(Login login, long byMs) {
    return moves
        .since(login.mint(), login.box(), login.mint().attempt().markIndex(), byMs)
        .anyMatch(move -> move.kind != Move.Kind.NEW_ADDRESS);
  }

  /** On a port of its own, a token that was minted after a login had opened replaces that login. */
  private static boolean surelyReplaces(Login login, Login earlier) {
    return login.box().hasOwnPorts()
        && earlier.firstDecided() != null
        && earlier.firstDecided().endedMs() < login.mint().attempt().sentMs();
  }

  /** The causes that are no one line's. */
  private boolean mayBarEveryName(String principal, Box box, long fromMs, long toMs) {
    List<Login> logins = loginsOf(principal, box, toMs);
    return moves.of(box, toMs).anyMatch(move -> mayAwaitItsHandOver(move, fromMs))
        || moves.of(box, toMs).anyMatch(move -> mayStrand(move, logins))
        || mayBarCoarsely(principal, box, toMs, moves.of(box, toMs));
  }

  private boolean mayBarCoarsely(String principal, Box box, long byMs, Stream<Move> moved) {
    return loginsOf(principal, box, byMs).stream().anyMatch(login -> mayBeCoarse(login, byMs))
        && (revocations.mayConcern(principal, box, 0, byMs)
            || moved.findAny().isPresent()
            || mayHaveMissedMarks(0, byMs));
  }

  /** Until the old shard has been reached, the new one knows no older name to be safe. */
  private boolean mayAwaitItsHandOver(Move move, long atMs) {
    return move.kind != Move.Kind.NEW_ADDRESS && judge.truth().mayAwaitItsHandOver(move, atMs);
  }

  /** The shells that were open at such a move end only when an admin closes them. */
  private boolean mayStrand(Move move, List<Login> logins) {
    return move.kind.tangles
        && logins.stream()
            .filter(login -> login.mint().attempt().markIndex() < move.change.index())
            .anyMatch(login -> lineOf(login).emptiedMs(login) >= move.change.firstSentMs());
  }

  /** Whether the store may know of the login's line only that it is this principal's. */
  private boolean mayBeCoarse(Login login, long byMs) {
    return lineOf(login).mayBeCoarsened(login, byMs)
        || mayHaveAStrayStart(login)
        || (lineOf(login).mayBeCoarsenedIfOpen(login, byMs)
            && mayBeLeftByASwap(List.of(login), login.box(), byMs));
  }

  /** A start record that comes after its line was closed begins a line by itself. */
  private boolean mayHaveAStrayStart(Login login) {
    return new Evidence(judge.world().history())
        .closesOf(login)
        .anyMatch(
            close ->
                login.firstSentMs() <= close.attempt().endedMs()
                    && close.listedMs() <= Evidence.settledMs(login));
  }

  /** A shard that was cut off for longer than marks are kept cannot know which it missed. */
  private boolean mayHaveMissedMarks(long fromMs, long toMs) {
    long keptMs = judge.world().settings().markLifetime().toMillis() - Conditions.CLOCK_SLACK_MS;
    return Region.ALL.stream()
        .map(region -> judge.truth().of(region).confirming)
        .anyMatch(confirming -> confirming.lapsedFor(keptMs, Conditions.HEAL_MS, fromMs, toMs));
  }
}
