package latchkey.server.api.http;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.interfaces.EdECKey;
import java.util.List;
import javax.net.ssl.SSLException;
import latchkey.link.CertifiedKey;
import latchkey.link.Expiry;
import latchkey.link.Tls;

/** TLS 1.3 and 1.2, with forward secrecy and authenticated ciphers only. */
public final class ServerTls {
  private static final List<String> CIPHERS =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_AES_256_GCM_SHA384",
          "TLS_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256");

  /** With any other, no handshake ends. */
  private static final List<String> KEYS = List.of("RSA", "EC", "Ed25519");

  private volatile SslContext context;
  private volatile Expiry expiry;

  public ServerTls(CertifiedKey certificate) throws IOException {
    context = of(certificate);
    expiry = Expiry.of("API", certificate.chain());
  }

  /** Shows this one on new connections. It changes nothing if it cannot be used. */
  public void renew(CertifiedKey certificate) throws IOException, GeneralSecurityException {
    certificate.checkUsable();
    String kind =
        certificate.key() instanceof EdECKey it
            ? it.getParams().getName()
            : certificate.key().getAlgorithm();
    if (!KEYS.contains(kind)) {
      throw new GeneralSecurityException("the key is " + kind + ", and must be one of " + KEYS);
    }
    context = of(certificate);
    expiry = Expiry.of("API", certificate.chain());
  }

  public Expiry expiry() {
    return expiry;
  }

  SslContext context() {
    return context;
  }

  static SslContext of(CertifiedKey certificate) throws IOException {
    try {
      return Tls.accepting(certificate)
          // Clients show no certificate. This only saves loading the JDK's store of authorities.
          .trustManager(certificate.certificate())
          .protocols("TLSv1.3", "TLSv1.2")
          .ciphers(CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
          .build();
    } catch (SSLException e) {
      throw new IOException("cannot set up TLS for " + certificate, e);
    }
  }
}
