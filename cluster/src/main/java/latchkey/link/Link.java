package latchkey.link;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.wire.Level;

/** Sends requests to other processes. A request is delivered at most once. */
public interface Link {
  /**
   * Asks one process. May be called from any thread.
   *
   * @return the reply, or a {@link LinkException} by the time-out at the latest. Either arrives on
   *     the process's loop, and never before this method has returned to a caller on that loop. A
   *     call on {@link Lane#BULK} is a {@link #transfer}, and so may take longer.
   */
  CompletableFuture<byte[]> call(String processId, Lane lane, byte[] request, long timeoutMs);

  /**
   * As {@link #call}, for a request or reply that may be long. It is given up only after this long
   * with no progress, since a thin link would otherwise carry the same first bytes for ever.
   */
  default CompletableFuture<byte[]> transfer(
      String processId, Lane lane, byte[] request, long stallMs) {
    return call(processId, lane, request, stallMs);
  }

  /**
   * As {@link #call}, by way of a store member that carries the bytes. The carrier can neither read
   * nor change them, and the process sees this one as its caller.
   */
  default CompletableFuture<byte[]> callThrough(
      String carrier, String processId, Lane lane, byte[] request, long timeoutMs) {
    return CompletableFuture.failedFuture(new LinkException("this link has no tunnels"));
  }

  /**
   * The newest feature level that both this process and that one support, as of the last connection
   * to it. On a link that only joins processes of one release, that is the release's own.
   */
  default int levelOf(String processId) {
    return Level.NEWEST;
  }

  /**
   * Whether a first connection to the process is being made, and is only slow: its handshake is
   * being answered, or has only just been sent. Call it on the loop.
   */
  default boolean isReaching(String processId) {
    return false;
  }

  /**
   * Whether the process has sent part of a handshake in the last few seconds. The way to it is then
   * open, though calls may still time out. For any thread.
   */
  default boolean isShakingHands(String processId) {
    return false;
  }

  /** Empty for a link that needs no names or certificates. */
  default Optional<Upkeep> upkeep() {
    return Optional.empty();
  }

  /** As {@link #call} on the live lane, for a request that may arrive any number of times. */
  default CompletableFuture<byte[]> read(String processId, byte[] request, long timeoutMs) {
    return call(processId, Lane.LIVE, request, timeoutMs);
  }
}
