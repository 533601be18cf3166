package latchkey.radius;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One known device, and the decisions on its requests. No method may block. A future may complete
 * on any thread; if it fails, the device hears nothing and asks again.
 */
public interface Client {
  /** Its secret, or both during a rotation. Never empty. */
  List<byte[]> keys();

  /** The device as it is to a request that this one of its keys opened. */
  default Client under(byte[] key) {
    return this;
  }

  boolean requiresMessageAuthenticator();

  /** Must give a resend the first answer again (RFC 5080 §2.2.2): no reply is cached for it. */
  CompletableFuture<Reply> logIn(Packet request, String password);

  /** A login was refused for its method, before any password was looked at. */
  void refusedMethod(Packet request, String reason);

  /** Completes once the record is safely stored (RFC 2866 §2). */
  CompletableFuture<?> account(Packet request);
}
