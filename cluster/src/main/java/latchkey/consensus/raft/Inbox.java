package latchkey.consensus.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.consensus.Position;
import latchkey.consensus.floor.Answer;
import latchkey.consensus.floor.Floor;
import latchkey.consensus.health.Condition;
import latchkey.consensus.health.Health;
import latchkey.consensus.health.LoopShare;
import latchkey.consensus.health.Precedence;
import latchkey.link.Identity;
import latchkey.link.LinkException;
import latchkey.link.Service;
import latchkey.wire.Codec;
import org.jspecify.annotations.Nullable;

/** Answers the other members, and passes to JRaft what the floor allows. */
final class Inbox implements Service {
  static final Codec<Answer> ANSWERS = Codec.of(Answer.class);
  static final Codec<Condition> CONDITIONS = Codec.of(Condition.class);
  static final Codec<LoopShare.Reading> SHARES = Codec.of(LoopShare.Reading.class);
  static final int LEVEL_OF_A_WHOLE_CONDITION = 3;

  private final Floor floor;
  private final Storage storage;
  private final SnapshotAdapter snapshots;
  private final Applier applier;
  private final Health health;
  private final Precedence precedence;
  private volatile @Nullable RaftServerService running;

  Inbox(
      Floor floor,
      Storage storage,
      SnapshotAdapter snapshots,
      Applier applier,
      Health health,
      Precedence precedence) {
    this.floor = floor;
    this.storage = storage;
    this.snapshots = snapshots;
    this.applier = applier;
    this.health = health;
    this.precedence = precedence;
  }

  /** Until this is called, the member answers only questions about the floor. */
  void deliverTo(RaftServerService node) {
    running = node;
  }

  @Override
  public CompletableFuture<byte[]> handle(Identity caller, byte[] request) {
    return switch (Rpc.CODEC.decode(request)) {
      case Rpc.FloorQuestion _ ->
          completedFuture(ANSWERS.encode(floor.answer(), Codec.levelOf(request)));
      case Rpc.HealthQuestion _ ->
          completedFuture(CONDITIONS.encode(health.condition(), Codec.levelOf(request)));
      case Rpc.ShareQuestion _ ->
          completedFuture(SHARES.encode(applier.share(), Codec.levelOf(request)));
      case Rpc.SnapshotPiece piece -> snapshots.read(piece);
      case Rpc.Raft raft -> answer(caller, raft.message());
    };
  }

  /**
   * Serves the lane of entries, on the log's loop. A vote must never be handled there, because
   * JRaft then waits for that loop to finish its writes.
   */
  CompletableFuture<byte[]> handleEntries(Identity caller, byte[] request) {
    return switch (Rpc.CODEC.decode(request)) {
      case Rpc.FloorQuestion _ -> handle(caller, request);
      case Rpc.Raft raft when raft.message() instanceof AppendEntriesRequest append ->
          answer(caller, append);
      default -> refused("not for this lane");
    };
  }

  @Override
  public void left(Identity caller) {
    health.lost(caller.id());
  }

  private CompletableFuture<byte[]> answer(Identity caller, Message request) {
    return deliver(caller.id(), request)
        .thenCompose(
            // JRaft carries on in memory after some failed writes, so look again.
            reply ->
                storage.failed() ? refused("stopped") : completedFuture(Rpc.Raft.encode(reply)));
  }

  private CompletableFuture<Message> deliver(String peer, Message message) {
    RaftServerService node = running;
    if (node == null || storage.silent()) {
      return refused("not taking part: waiting for " + floor.waitingFor());
    }
    return switch (message) {
      case AppendEntriesRequest append when contradictsApplied(append) -> refused("diverged");
      case AppendEntriesRequest append -> {
        health.heardLeader(peer, append.getTerm(), append.getCommittedIndex());
        yield reply(done -> node.handleAppendEntriesRequest(append, done));
      }
      case RequestVoteRequest vote -> completedFuture(vote(node, peer, vote));
      case TimeoutNowRequest _ when !health.mayStand() -> refused("unwell");
      case TimeoutNowRequest stand when floor.admits(storage.data().position()) ->
          reply(done -> node.handleTimeoutNowRequest(stand, done));
      case TimeoutNowRequest _ -> refused("below its floor");
      case InstallSnapshotRequest install when contradictsApplied(install) -> refused("diverged");
      case InstallSnapshotRequest install ->
          // This blocks for the whole copy, which needs the loop.
          CompletableFuture.supplyAsync(
                  () -> reply(done -> node.handleInstallSnapshot(install, done)),
                  Thread.ofPlatform().daemon().name("snapshot-copy")::start)
              .thenCompose(Function.identity());
      default -> refused("not a request");
    };
  }

  private Message vote(RaftServerService node, String peer, RequestVoteRequest request) {
    Position log = Rpc.candidateLog(request);
    if (!floor.admits(log)
        || (request.getPreVote() && precedence.refuses(peer, log, storage.data().position()))) {
      long term = storage.data().standing().term();
      return RequestVoteResponse.newBuilder().setTerm(term).setGranted(false).build();
    }
    return request.getPreVote()
        ? node.handlePreVoteRequest(request)
        : node.handleRequestVoteRequest(request);
  }

  private boolean contradictsApplied(AppendEntriesRequest request) {
    for (int past = 0; past <= request.getEntriesCount(); past++) {
      if (contradictsApplied(request.getTerm(), Rpc.entry(request, past))) {
        return true;
      }
    }
    return false;
  }

  private boolean contradictsApplied(InstallSnapshotRequest request) {
    return contradictsApplied(request.getTerm(), SnapshotAdapter.position(request.getMeta()));
  }

  /**
   * After an override, a leader may lack entries that this member has applied. JRaft assumes that
   * this cannot be, and would acknowledge the leader's entries without taking them.
   */
  private boolean contradictsApplied(long leaderTerm, Position inLeaderLog) {
    Position applied = applier.reached();
    boolean contradicts =
        leaderTerm >= storage.data().standing().term()
            && (inLeaderLog.index() == applied.index()
                ? inLeaderLog.term() != applied.term()
                : inLeaderLog.index() < applied.index() && inLeaderLog.term() > applied.term());
    if (contradicts) {
      storage.fail(
          new IllegalStateException(
              "the group went on, by an operator's override, without entries that this member has"
                  + " applied. Move its data directory aside and start it again."));
    }
    return contradicts;
  }

  /** JRaft either returns a reply, or gives it to the closure later. */
  private static CompletableFuture<Message> reply(
      Function<RpcRequestClosure, @Nullable Message> handler) {
    var reply = new CompletableFuture<Message>();
    Message atOnce =
        handler.apply(
            new RpcRequestClosure(null) {
              @Override
              public void sendResponse(Message later) {
                reply.complete(later);
              }
            });
    return atOnce == null ? reply : completedFuture(atOnce);
  }

  private static <T> CompletableFuture<T> refused(String why) {
    return failedFuture(new LinkException(why));
  }
}
