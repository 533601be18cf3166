package latchkey.cli;

import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import latchkey.api.Json;
import latchkey.api.TokenReply;

/** Loads what a first call needs on other threads, while a command reads its options. */
final class WarmUp {
  private WarmUp() {}

  static void start() {
    Thread.ofPlatform().daemon().start(WarmUp::loadTls);
    Thread.ofPlatform().daemon().start(WarmUp::loadBuffersAndJson);
  }

  private static void loadTls() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[0], null);
      SSLEngine engine = context.createSSLEngine();
      engine.setUseClientMode(true);
      engine.wrap(
          ByteBuffer.allocate(0), ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
    } catch (GeneralSecurityException | SSLException _) {
      // The real connection meets the same failure, and reports it.
    }
  }

  private static void loadBuffersAndJson() {
    ByteBufAllocator.DEFAULT.buffer().release();
    var reply = new TokenReply("", "", "", Instant.EPOCH, null, null);
    var _ = Json.readReply(Json.write(reply), TokenReply.class);
  }
}
