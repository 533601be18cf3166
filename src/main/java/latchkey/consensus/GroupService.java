package latchkey.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import latchkey.link.Identity;
import latchkey.link.Lane;
import latchkey.link.Service;
import latchkey.model.Refused;
import latchkey.runtime.Loop;
import latchkey.wire.Codec;

/** A member's side of its links: it keeps the group's clock, and hands requests to the member. */
public final class GroupService<Q> implements Service {
  /** The directory's or the store's own requests. */
  public interface Handler<Q> {
    /** Completes with a record, or fails with {@link Refused} or {@link NotLeaderException}. */
    CompletableFuture<?> handle(Identity caller, Q request);

    /** Whether the caller's certificate allows this request. */
    boolean allows(Identity caller, Q request);

    long markIndex();
  }

  private static final long CLOCK_PERIOD_MS = 250;
  private static final int PERIODS_BETWEEN_READINGS = 4;

  private final Replica<?> replica;
  private final Codec<Q> requests;
  private final Handler<Q> handler;

  public GroupService(Replica<?> replica, Codec<Q> requests, Handler<Q> handler) {
    this.replica = replica;
    this.requests = requests;
    this.handler = handler;
  }

  /**
   * Reads the peers' clocks from now on: once a second, or faster until the time is known.
   *
   * @param referees members of another group, asked only while two clocks here are in dispute
   */
  public void compareClocks(Surroundings around, List<String> peers, List<String> referees) {
    compareClocks(around, peers, referees, 0);
  }

  private void compareClocks(
      Surroundings around, List<String> peers, List<String> referees, long period) {
    Loop loop = around.loop();
    loop.schedule(CLOCK_PERIOD_MS, () -> compareClocks(around, peers, referees, period + 1));
    GroupClock clock = replica.clock();
    if (clock.isKnown() && period % PERIODS_BETWEEN_READINGS != 0) {
      return;
    }
    long askedAtMs = loop.monotonicMs();
    for (String peer : peers) {
      readClock(around, peer).thenAccept(reading -> clock.heard(peer, reading, askedAtMs));
    }
    if (clock.waitingFor() != null) {
      for (String referee : referees) {
        readClock(around, referee).thenAccept(reading -> clock.heardReferee(reading, askedAtMs));
      }
    }
  }

  private static CompletableFuture<GroupClock.Reading> readClock(
      Surroundings around, String member) {
    int level = around.level().get();
    byte[] call = Call.CODEC.encode(new Call.ReadClock(), level);
    return around
        .link()
        .call(member, Lane.LIVE, call, GroupClock.MAX_ROUND_TRIP_MS)
        .thenApply(reply -> Reply.open(reply, GroupClock.Reading.class, level));
  }

  @Override
  public CompletableFuture<byte[]> handle(Identity caller, byte[] call) {
    int level = Codec.levelOf(call);
    return answer(caller, Call.CODEC.decode(call), level)
        .handle(
            (body, failure) ->
                Reply.CODEC.encode(
                    failure == null ? Reply.of(body, level) : reply(failure), level));
  }

  private CompletableFuture<?> answer(Identity caller, Call call, int level) {
    return switch (call) {
      case Call.ReadClock() -> completedFuture(replica.clock().read());
      case Call.Describe() ->
          completedFuture(
              new MemberStatus(
                  replica.isLeader(),
                  replica.term(),
                  handler.markIndex(),
                  Optional.ofNullable(replica.waitingFor())
                      .or(() -> Optional.ofNullable(replica.clock().waitingFor()))));
      case Call.Ask(byte[] encoded) -> {
        Q request = requests.decode(encoded, level);
        if (!handler.allows(caller, request)) {
          throw new SecurityException(
              caller.id() + " may not ask for " + request.getClass().getSimpleName());
        }
        // Below its floor, a member may have forgotten what it once revealed.
        yield replica.waitingFor() == null
            ? handler.handle(caller, request)
            : failedFuture(new NotLeaderException());
      }
    };
  }

  private static Reply reply(Throwable failure) {
    Refused refused = Refused.in(failure);
    if (refused != null) {
      return new Reply.Declined(refused.refusal(), refused.getMessage());
    }
    if (failure instanceof NotLeaderException || failure.getCause() instanceof NotLeaderException) {
      return new Reply.NotLeader();
    }
    throw new CompletionException(failure);
  }
}
