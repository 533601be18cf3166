package latchkey.server.api.http;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import latchkey.link.CertifiedKey;

/** TLS 1.3 and 1.2, with forward secrecy and authenticated ciphers only. */
final class ServerTls {
  private final SSLContext context;
  private final SSLParameters parameters;

  ServerTls(CertifiedKey certificate) throws IOException {
    try {
      context = SSLContext.getInstance("TLS");
      // Clients show no certificate, so the JDK's store of authorities need not be loaded.
      context.init(new KeyManager[] {certificate.keyManager()}, new TrustManager[0], null);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot set up TLS for " + certificate, e);
    }
    parameters =
        new SSLParameters(
            Arrays.stream(context.getDefaultSSLParameters().getCipherSuites())
                .filter(ServerTls::isStrong)
                .toArray(String[]::new),
            new String[] {"TLSv1.3", "TLSv1.2"});
  }

  private static boolean isStrong(String suite) {
    return !suite.contains("_CBC_")
        && (suite.startsWith("TLS_ECDHE_") || !suite.contains("_WITH_"));
  }

  SSLEngine newEngine() {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setSSLParameters(parameters);
    return engine;
  }
}
