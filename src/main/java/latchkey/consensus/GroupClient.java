package latchkey.consensus;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.runtime.Loop;
import latchkey.wire.AboveLevelException;
import latchkey.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Asks a group, through whichever member leads it. Call it on the loop.
 *
 * <p>A slow leader is never sent a request twice, since that would feed an overload. While it is
 * silent the members are asked who leads, and waiting requests move only when another one does.
 */
public final class GroupClient<Q> {
  private static final long SEARCH_PERIOD_MS = 40;

  /** Longer than the witness holds a poll, so that idle servers do not search. */
  private static final long SILENCE_MS = 350;

  private static final long DESCRIBE_TIMEOUT_MS = 1000;
  private static final int MAX_PENDING = 50_000;

  private final Loop loop;
  private final Link link;
  private final CommittedLevel committed;
  private final List<String> members;
  private final Codec<Q> requests;
  private final Refusal noAnswer;
  private final Set<Pending<?>> pending = new LinkedHashSet<>();

  /** When each member may next be asked whether it leads. */
  private final Map<String, Long> askAgainAtMs = new HashMap<>();

  private @Nullable String leader;
  private long leaderTerm;
  private long heardAtMs;
  private boolean watching;
  private boolean anyParked;

  /** Calls that get no decision in time fail with {@code noAnswer}. */
  public GroupClient(
      Surroundings around, List<String> members, Codec<Q> requests, Refusal noAnswer) {
    this.loop = around.loop();
    this.link = around.link();
    this.committed = around.level();
    this.members = members;
    this.requests = requests;
    this.noAnswer = noAnswer;
  }

  public List<String> members() {
    return members;
  }

  /** For a request that may safely be decided more than once. */
  public <T> CompletableFuture<T> call(Q request, Class<T> reply, long timeoutMs) {
    return call(() -> request, reply, Lane.LIVE, timeoutMs);
  }

  /** Asks the leader; {@code request} is called for each attempt. Fails with {@link Refused}. */
  public <T> CompletableFuture<T> call(
      Supplier<Q> request, Class<T> reply, Lane lane, long timeoutMs) {
    if (pending.size() >= MAX_PENDING) {
      return failedFuture(new Refused(Refusal.OVERLOADED));
    }
    if (pending.isEmpty()) {
      heardAtMs = loop.monotonicMs();
    }
    var call = new Pending<>(request, reply, lane, loop.monotonicMs() + timeoutMs);
    pending.add(call);
    if (leader == null) {
      anyParked = true;
      search();
    } else {
      call.sendTo(leader);
    }
    watch();
    return call.result;
  }

  /**
   * Asks one member, once. A request that the committed level cannot express is refused as a
   * conflict, and is not sent.
   */
  public <T> CompletableFuture<T> ask(
      String member, Q request, Class<T> reply, Lane lane, long timeoutMs) {
    int level = committed.get();
    try {
      return send(
          member, new Call.Ask(requests.encode(request, level)), level, reply, lane, timeoutMs);
    } catch (AboveLevelException _) {
      return failedFuture(
          new Refused(
              Refusal.CONFLICT,
              "This needs a feature level that is not committed yet. Run: latchkey upgrade"));
    }
  }

  public CompletableFuture<MemberStatus> describe(String member) {
    return send(
        member,
        new Call.Describe(),
        committed.get(),
        MemberStatus.class,
        Lane.LIVE,
        DESCRIBE_TIMEOUT_MS);
  }

  private <T> CompletableFuture<T> send(
      String member, Call call, int level, Class<T> reply, Lane lane, long timeoutMs) {
    return link.call(member, lane, Call.CODEC.encode(call, level), timeoutMs)
        .thenApply(bytes -> Reply.open(bytes, reply, level));
  }

  private void watch() {
    if (watching || pending.isEmpty()) {
      return;
    }
    watching = true;
    loop.schedule(
        SEARCH_PERIOD_MS,
        () -> {
          watching = false;
          long now = loop.monotonicMs();
          if (anyParked) {
            pending.stream().filter(call -> call.isOverdue(now)).toList().forEach(Pending::giveUp);
            anyParked = pending.stream().anyMatch(call -> call.sentTo == null);
          }
          if (anyParked || pending.stream().anyMatch(call -> call.isUnheard(now))) {
            search();
          }
          watch();
        });
  }

  private void search() {
    for (String member : members) {
      if (askAgainAtMs.getOrDefault(member, Long.MIN_VALUE) <= loop.monotonicMs()) {
        askAgainAtMs.put(member, Long.MAX_VALUE);
        describe(member)
            .whenComplete(
                (status, failure) -> {
                  askAgainAtMs.put(member, loop.monotonicMs() + SEARCH_PERIOD_MS / 2);
                  if (failure == null
                      && status.leader()
                      && (leader == null || status.term() >= leaderTerm)) {
                    follow(member, status.term());
                  }
                });
      }
    }
  }

  private void follow(String member, long term) {
    boolean moved = !member.equals(leader);
    leader = member;
    leaderTerm = term;
    heardAtMs = loop.monotonicMs();
    if (moved || anyParked) {
      anyParked = false;
      pending.stream()
          .filter(call -> !member.equals(call.sentTo))
          .toList()
          .forEach(call -> call.sendTo(member));
    }
  }

  private final class Pending<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    final Supplier<Q> request;
    final Class<T> reply;
    final Lane lane;
    final long deadlineMs;

    /** Null while it waits for a leader. */
    @Nullable String sentTo;

    long sentAtMs;
    int attempts;

    Pending(Supplier<Q> request, Class<T> reply, Lane lane, long deadlineMs) {
      this.request = request;
      this.reply = reply;
      this.lane = lane;
      this.deadlineMs = deadlineMs;
    }

    boolean isOverdue(long now) {
      return sentTo == null && now >= deadlineMs;
    }

    boolean isUnheard(long now) {
      return now - Math.max(sentAtMs, heardAtMs)
          > Math.min(SILENCE_MS, (deadlineMs - sentAtMs) / 4);
    }

    void sendTo(String member) {
      sentAtMs = loop.monotonicMs();
      if (sentAtMs >= deadlineMs) {
        giveUp();
        return;
      }
      sentTo = member;
      int attempt = ++attempts;
      ask(member, request.get(), reply, lane, deadlineMs - sentAtMs)
          .whenComplete(
              (answer, failure) -> {
                // Only the last attempt may answer: the caller may have made each one differently.
                if (attempt == attempts && !result.isDone()) {
                  answered(member, answer, failure);
                }
              });
    }

    void answered(String member, T answer, @Nullable Throwable failure) {
      Refused refused = failure == null ? null : Refused.in(failure);
      if (failure == null || refused != null) {
        heardAtMs = loop.monotonicMs();
        pending.remove(this);
        if (refused == null) {
          result.complete(answer);
        } else {
          result.completeExceptionally(refused);
        }
        return;
      }
      if (member.equals(leader)) {
        leader = null;
      }
      sentTo = null;
      anyParked = true;
      if (isOverdue(loop.monotonicMs())) {
        giveUp();
      }
      search();
    }

    void giveUp() {
      pending.remove(this);
      result.completeExceptionally(new Refused(noAnswer));
    }
  }
}
