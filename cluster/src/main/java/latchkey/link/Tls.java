package latchkey.link;

import static java.util.concurrent.CompletableFuture.runAsync;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import org.slf4j.LoggerFactory;

/**
 * The TLS of the links and the API. It is BoringSSL's where that loads, and the JDK's elsewhere. A
 * new process would spend its first seconds compiling the JDK's; see journal/native-tls.md.
 */
public final class Tls {
  private Tls() {}

  /** Loads the library on another thread, while a new process reads its configuration. */
  public static void preload() {
    // Logging complains if two threads set it up at once.
    LoggerFactory.getILoggerFactory();
    runAsync(OpenSsl::isAvailable, Thread.ofPlatform().daemon().name("load-tls")::start);
  }

  public static SslContextBuilder accepting(CertifiedKey own) {
    return SslContextBuilder.forServer(new SoleKeyManager(own));
  }

  static SslContextBuilder dialling(CertifiedKey own) {
    return SslContextBuilder.forClient().keyManager(new SoleKeyManager(own));
  }
}
