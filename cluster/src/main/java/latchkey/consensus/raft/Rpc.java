package latchkey.consensus.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.util.List;
import latchkey.consensus.Position;
import latchkey.wire.Codec;
import latchkey.wire.Level;
import latchkey.wire.Since;

/** What one member asks of another on the consensus lane. */
sealed interface Rpc {
  Codec<Rpc> CODEC = Codec.labelled(Rpc.class);

  /** Answered with the member's {@link latchkey.consensus.floor.Answer}. */
  record FloorQuestion() implements Rpc {}

  /** Answered with the next bytes of a snapshot that the member has offered. */
  record SnapshotPiece(long offer, long offset) implements Rpc {}

  /** One of JRaft's messages. The answer is another. */
  record Raft(int kind, byte[] body) implements Rpc {
    /** The order is part of the protocol. */
    private static final List<Message> KINDS =
        List.of(
            AppendEntriesRequest.getDefaultInstance(),
            AppendEntriesResponse.getDefaultInstance(),
            RequestVoteRequest.getDefaultInstance(),
            RequestVoteResponse.getDefaultInstance(),
            InstallSnapshotRequest.getDefaultInstance(),
            InstallSnapshotResponse.getDefaultInstance(),
            TimeoutNowRequest.getDefaultInstance(),
            TimeoutNowResponse.getDefaultInstance(),
            ErrorResponse.getDefaultInstance());

    static byte[] encode(Message message) {
      for (int kind = 0; kind < KINDS.size(); kind++) {
        if (KINDS.get(kind).getClass().isInstance(message)) {
          return CODEC.encode(new Raft(kind, message.toByteArray()), Level.FIRST);
        }
      }
      throw new IllegalArgumentException("members do not exchange " + message.getClass());
    }

    Message message() {
      try {
        return KINDS.get(kind).getParserForType().parseFrom(body);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalArgumentException("a malformed Raft message", e);
      }
    }
  }

  /** Answered with the member's {@link latchkey.consensus.health.Condition}. */
  @Since(2)
  record HealthQuestion() implements Rpc {}

  /** Answered with the member's {@link latchkey.consensus.health.LoopShare.Reading}. */
  @Since(7)
  record ShareQuestion() implements Rpc {}

  static Position candidateLog(RequestVoteRequest request) {
    return new Position(request.getLastLogTerm(), request.getLastLogIndex());
  }

  /** The position of the entry that is this many past the request's previous one. */
  static Position entry(AppendEntriesRequest request, int past) {
    long term = past == 0 ? request.getPrevLogTerm() : request.getEntries(past - 1).getTerm();
    return new Position(term, request.getPrevLogIndex() + past);
  }
}
