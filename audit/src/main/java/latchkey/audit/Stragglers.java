package latchkey.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import latchkey.audit.Members.Member;
import latchkey.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store member's knowledge of the records that servers have sent to only one member so far. If
 * that member falls silent, only their server knows of them. For the loop alone.
 */
final class Stragglers {
  private static final Logger LOG = LoggerFactory.getLogger(Stragglers.class);

  /** A server that has not polled for so long has stopped writing. */
  private static final long GONE_MS = 2500;

  private static final int MOST_KEPT = 16;

  private record Heard(long atMs, Unshared unshared) {
    /** Whether its server began blank after that word. Delays make a start seem a little later. */
    boolean replaces(Heard earlier) {
      return unshared.blankForMs() != 0
          && earlier.atMs <= blankAtMs()
          && (earlier.unshared.blankForMs() == 0 || blankAtMs() - earlier.blankAtMs() > GONE_MS);
    }

    private long blankAtMs() {
      return atMs - unshared.blankForMs();
    }
  }

  /** A member has lost its newest records, and only this server can say whether some were its. */
  private record Loss(String server, String member) {}

  private final Loop loop;
  private final Members members;
  private final Writers writers;

  /** Those that were writing when this member stopped may have gone on until it started. */
  private final Heard recalled;

  /** The members that have said whom they have heard from, since this one started. */
  private final Set<Member> vetted = new HashSet<>();

  /** The servers that others have heard from, and the unfinished ones that each named last. */
  private final Set<String> hearsay = new HashSet<>();

  private final Map<Member, List<String>> awaited = new HashMap<>();

  private final Map<String, Deque<Heard>> servers = new HashMap<>();

  /** The last words of servers that have lost files, for which no later word can answer. */
  private final Set<Heard> replaced = new HashSet<>();

  /** Each server's last word that said how far its files go. */
  private final Map<String, Heard> lastCounted = new HashMap<>();

  private final Map<Loss, Long> lostAtMs = new HashMap<>();
  private final Set<String> logged = new HashSet<>();
  private final Set<String> loggedOldFiles = new HashSet<>();
  private volatile boolean awaitsAServer;

  /** Servers that are new to this member, whose old files may be on no member yet. */
  private final Set<String> newcomers = ConcurrentHashMap.newKeySet();

  private Ranges held = Ranges.NONE;

  Stragglers(Loop loop, Members members, Writers writers) {
    this.writers = writers;
    recalled =
        new Heard(
            loop.monotonicMs() - GONE_MS,
            new Unshared(Ranges.NONE, List.of(), List.of(), 0, Optional.empty()));
    this.loop = loop;
    this.members = members;
  }

  void hear(String server, Unshared unshared) {
    var word = new Heard(loop.monotonicMs(), unshared);
    if (writers.unfinished().contains(server) && word.replaces(lastOf(server))) {
      replaced.add(lastOf(server));
    }
    unshared.reach().ifPresent(reach -> compare(reach, lastCounted.put(server, word)));
    if (writers.heard().add(server)) {
      newcomers.add(server);
    }
    if (!unshared.neighbours().containsAll(members.ids())) {
      writers.unfinished().add(server);
    }
    Deque<Heard> heard = servers.computeIfAbsent(server, _ -> new ArrayDeque<>());
    heard.add(word);
    if (heard.size() > MOST_KEPT) {
      heard.remove();
    }
  }

  private void compare(Unshared.Reach reach, @Nullable Heard earlier) {
    if (earlier != null && reach.fallsShortOf(earlier.unshared().reach().orElseThrow())) {
      replaced.add(earlier);
    }
  }

  /** A server stays finished until it speaks again, since a new member had nothing from it. */
  void holds(Ranges held) {
    this.held = held;
    writers.check(held);
    settleLosses();
    servers.forEach(
        (server, heard) -> {
          if (members.all.stream().allMatch(it -> isFinishedAt(it, server, heard.getLast()))) {
            writers.unfinished().remove(server);
          }
        });
  }

  /** For any thread. Whether a server may have acknowledged records that no member has now. */
  boolean awaitsAServer() {
    return awaitsAServer;
  }

  /** For any thread. Whether a server may have files from before members kept its records. */
  boolean awaitsOldFiles() {
    return !newcomers.isEmpty() || !writers.withOldFiles().isEmpty();
  }

  /** See {@link Members.Listener#answered}. */
  void answered(Member member, Stock stock) {
    if (member.stock != null && hasLostItsNewest(member, stock.held())) {
      mayHaveLost(member, _ -> true);
    }
  }

  /** This shows a lost disk even if this member has restarted too, and never saw it full. */
  void remembers(Member member, Set<String> heard) {
    mayHaveLost(member, server -> !heard.contains(server));
    vetted.add(member);
    hearsay.addAll(heard);
  }

  /**
   * A server that every other member knows to have finished counts as heard here too. Otherwise one
   * of them that came back with an old disk would take this one to have lost that server's records.
   */
  void awaits(Member member, List<String> unfinished) {
    awaited.put(member, unfinished);
    hearsay.removeIf(it -> servers.containsKey(it) || writers.heard().contains(it));
    if (awaited.keySet().containsAll(members.all)) {
      hearsay.stream()
          .filter(server -> awaited.values().stream().noneMatch(it -> it.contains(server)))
          .forEach(writers.heard()::add);
    }
  }

  private void mayHaveLost(Member member, Predicate<String> ofServer) {
    recall();
    servers.forEach(
        (server, heard) -> {
          if (writers.unfinished().contains(server)
              && ofServer.test(server)
              && !isCleared(member, heard.getLast())
              && !didWithout(member, heard.getLast())) {
            lostAtMs.put(new Loss(server, member.holder.id()), loop.monotonicMs());
          }
        });
    awaitsAServer = !lostAtMs.isEmpty();
  }

  /**
   * Whether the member had long gone when the server last spoke, and others had taken its place.
   */
  private boolean didWithout(Member member, Heard last) {
    return last.unshared().absent().contains(member.holder.id())
        && !member.wasHeardAfter(last.atMs())
        && isHeld(last, List.of(member.holder.id()));
  }

  private boolean leftNothingUnseenAt(Member member, Heard last) {
    return sawAllOf(member, last) || didWithout(member, last);
  }

  private void recall() {
    writers
        .unfinished()
        .forEach(it -> servers.computeIfAbsent(it, _ -> new ArrayDeque<>(List.of(recalled))));
  }

  private boolean isFinishedAt(Member member, String server, Heard last) {
    return isCleared(member, last) && !lostAtMs.containsKey(new Loss(server, member.holder.id()));
  }

  /** A member may start at a level whose reports do not show a disk that was lost meanwhile. */
  private boolean isCleared(Member member, Heard last) {
    return sawAllOf(member, last) && (!last.equals(recalled) || vetted.contains(member));
  }

  /** The retention takes a server's oldest records first, so it does not look like this. */
  private static boolean hasLostItsNewest(Member member, Ranges now) {
    Ranges before = member.lastHeld();
    return before.minus(now).list().stream()
        .anyMatch(lost -> lost.endsAs(before.ofServer(lost.server()).list().getLast()));
  }

  private void settleLosses() {
    recall();
    settleOldFiles();
    replaced.removeIf(last -> members.all.stream().allMatch(it -> leftNothingUnseenAt(it, last)));
    lostAtMs.entrySet().removeIf(it -> isMadeGood(it.getKey(), it.getValue()));
    awaitsAServer = !lostAtMs.isEmpty();
    logged.removeIf(
        server -> lostAtMs.keySet().stream().noneMatch(it -> it.server().equals(server)));
    lostAtMs.forEach(
        (loss, atMs) -> {
          if (loop.monotonicMs() - atMs > GONE_MS
              && isGone(loss.server())
              && logged.add(loss.server())) {
            LOG.warn(
                "{} may have lost the last audit records of {}. Searches name this region until that server, or a replacement with its id, has reported",
                loss.member(),
                loss.server());
          }
        });
  }

  /** A newcomer that went before it had read its files never named any, and is not waited for. */
  private void settleOldFiles() {
    newcomers.removeIf(it -> hasNothingOld(it) || (isGone(it) && !hasReadItsFiles(it)));
    newcomers.stream().filter(this::hasReadItsFiles).forEach(writers.withOldFiles()::add);
    writers.withOldFiles().removeIf(this::hasNothingOld);
    for (String server : writers.withOldFiles()) {
      if (isGone(server) && loggedOldFiles.add(server)) {
        LOG.warn(
            "{} may have old audit files that no member has. Searches name this region until that server, or a replacement with its id, has reported",
            server);
      }
    }
  }

  private boolean hasNothingOld(String server) {
    Deque<Heard> heard = servers.get(server);
    return heard != null
        && heard.stream().anyMatch(it -> !it.equals(recalled) && isHeld(it, List.of()));
  }

  private boolean hasReadItsFiles(String server) {
    return !lastOf(server).unshared().records().containsAll(Disclosure.unreadOf(server));
  }

  boolean isGone(String server) {
    return loop.monotonicMs() - lastOf(server).atMs() > GONE_MS;
  }

  private Heard lastOf(String server) {
    Deque<Heard> heard = servers.get(server);
    return heard == null ? recalled : heard.getLast();
  }

  private boolean isMadeGood(Loss loss, long atMs) {
    Deque<Heard> heard = requireNonNull(servers.get(loss.server()));
    Unshared last = heard.getLast().unshared();
    return (last.records().isEmpty() && last.neighbours().contains(loss.member()))
        || hasShared(heard, atMs, List.of());
  }

  /** Whether members that answered now hold all that was acknowledged when the search began. */
  boolean dispels(Doubt doubt) {
    settleLosses();
    long beganMs = loop.monotonicMs() - doubt.ageMs();
    return !awaitsAServer
        && !awaitsOldFiles()
        && members.all.stream()
            .filter(it -> doubt.isAbout(it.holder.id()))
            .allMatch(it -> replaced.stream().allMatch(last -> leftNothingUnseenAt(it, last)))
        && servers.values().stream()
            .allMatch(
                heard ->
                    wroteNothingUnseen(heard.getLast(), doubt)
                        || hasShared(heard, beganMs, doubt.silent()));
  }

  /** What a member has reported is {@link Coverage}'s to judge. */
  private boolean wroteNothingUnseen(Heard last, Doubt doubt) {
    return members.all.stream()
        .filter(it -> doubt.isAbout(it.holder.id()))
        .allMatch(it -> sawAllOf(it, last));
  }

  /** Whether the member's last stock had all that it was ever sent by a server that spoke so. */
  private static boolean sawAllOf(Member member, Heard last) {
    return last.unshared().neighbours().contains(member.holder.id())
        || member.wasHeardAfter(last.atMs() + GONE_MS);
  }

  /** The first word after that time may have been on its way by then. */
  private boolean hasShared(Deque<Heard> heard, long beganMs, List<String> silent) {
    return heard.stream()
        .filter(it -> it.atMs() > beganMs)
        .skip(1)
        .anyMatch(it -> isHeld(it, silent));
  }

  private boolean isHeld(Heard word, List<String> silent) {
    Ranges rest = word.unshared().records().minus(held);
    return members.heldByOne(rest, it -> isAsked(it, silent)).containsAll(rest);
  }

  private static boolean isAsked(Member member, List<String> silent) {
    return member.answers() && !silent.contains(member.holder.id());
  }
}
