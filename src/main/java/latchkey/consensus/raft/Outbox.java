package latchkey.consensus.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import latchkey.consensus.floor.Floor;
import latchkey.link.Lane;
import latchkey.link.Link;
import latchkey.link.LinkException;
import latchkey.runtime.Loop;

/**
 * Sends JRaft's requests, as far as the floor allows.
 *
 * <p>The link pairs a reply with its call on one connection of one process, so a vote can only ever
 * count for the run that asked for it.
 */
record Outbox(Loop loop, Link link, Floor floor, Storage storage) {
  /** The outcome arrives later and on the loop, never within JRaft's call and under its locks. */
  void send(String to, Message request, long timeoutMs, BiConsumer<Message, Throwable> outcome) {
    if (request instanceof AppendEntriesRequest append) {
      floor.sending(Rpc.entry(append, append.getEntriesCount()));
    }
    byte[] bytes = Rpc.Raft.encode(request);
    loop.execute(
        () ->
            (allowed(request) ? link.call(to, Lane.CONSENSUS, bytes, timeoutMs) : withheld())
                .thenApply(reply -> ((Rpc.Raft) Rpc.CODEC.decode(reply)).message())
                .whenComplete(outcome));
  }

  private boolean allowed(Message request) {
    return !storage.silent()
        && (!(request instanceof RequestVoteRequest vote) || floor.admits(Rpc.candidateLog(vote)));
  }

  private static CompletableFuture<byte[]> withheld() {
    return CompletableFuture.failedFuture(
        new LinkException("this member is below its floor, or cannot keep a promise"));
  }
}
