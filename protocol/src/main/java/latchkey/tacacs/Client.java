package latchkey.tacacs;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One known device, and the decisions on its requests. No method may block. A future may complete
 * on any thread; if it fails, the device is told that nothing was decided. A {@link Request} is
 * only lent.
 */
public interface Client {
  /** False once the inventory has changed. Asked for every packet. */
  boolean isCurrent();

  /** Its key, or both during a rotation. Never empty. */
  List<byte[]> keys();

  /** The device as it is to a request that this one of its keys opened. */
  default Client under(byte[] key) {
    return this;
  }

  /** Null unless another server judges some of its users. */
  default @Nullable Relay relay() {
    return null;
  }

  /** Whether data in an ASCII START is the password. RFC 8907 §5.4.2.1 says to ignore it. */
  boolean sendsPasswordInStart();

  /** {@code promptedMsAgo} is how long ago the password was asked for, or 0 if it came unasked. */
  CompletableFuture<AuthenticationReply> logIn(
      Caller caller, String password, int sessionId, long promptedMsAgo);

  /** A login was refused for its method, before any password was looked at. */
  void refusedMethod(Caller caller, String reason);

  CompletableFuture<AuthorizationReply> authorize(Request request);

  /** Whether nothing that is known speaks against the request. That is too little to act on. */
  boolean seemsGood(Request request);

  /** The permit that {@link #authorize} would give now with no wait, or null. */
  default @Nullable AuthorizationReply promptPermit(Request request) {
    return null;
  }

  /** The answer to an authorization whose decision would come too late. */
  AuthorizationReply outOfTime();

  void account(Request request, Receipt receipt);

  /**
   * Whether to hang up on this record, so that the device moves on to its next server. The record
   * is still offered to {@link #account}, and no other exchange is on its connection.
   */
  boolean shouldMoveOn(Request request);
}
