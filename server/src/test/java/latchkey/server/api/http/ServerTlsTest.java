package latchkey.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.security.auth.x500.X500Principal;
import latchkey.link.Authority;
import latchkey.link.CertifiedKey;
import latchkey.link.Pem;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerTlsTest {
  @ParameterizedTest
  @CsvSource({
    "EC, SHA256withECDSA, TLSv1.3, TLS_AES_128_GCM_SHA256, true",
    "RSA, SHA256withRSA, TLSv1.3, TLS_AES_256_GCM_SHA384, true",
    "Ed25519, Ed25519, TLSv1.3, TLS_AES_128_GCM_SHA256, true",
    "EC, SHA256withECDSA, TLSv1.2, TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, true",
    "RSA, SHA256withRSA, TLSv1.2, TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256, true",
    "EC, SHA256withECDSA, TLSv1.2, TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA, false",
    "RSA, SHA256withRSA, TLSv1.2, TLS_DHE_RSA_WITH_AES_128_CBC_SHA, false",
  })
  void anyUsualKeyServesAStrongCipherAndNoOther(
      String key, String signature, String protocol, String cipher, boolean agreed)
      throws Exception {
    CertifiedKey own = selfSigned(key, signature);
    SSLEngine engine = Trust.only(own.certificate()).createSSLEngine();
    engine.setUseClientMode(true);
    engine.setEnabledProtocols(new String[] {protocol});
    engine.setEnabledCipherSuites(new String[] {cipher});

    Future<?> handshake = shakeHands(engine, own);

    assertThat(handshake.isDone()).isTrue();
    assertThat(handshake.isSuccess()).isEqualTo(agreed);
  }

  @Test
  void everyCertificateInTheFileIsServed(@TempDir Path dir) throws Exception {
    var issuer = Authority.create("issuer");
    CertifiedKey leaf = issuer.issueForApi("server", List.of("localhost"));
    Files.writeString(
        dir.resolve("pem"), Pem.text(leaf.certificate()) + Pem.text(issuer.certificate()));
    Files.writeString(dir.resolve("key"), Pem.text(leaf.key()));
    SSLEngine engine = Trust.only(issuer.certificate()).createSSLEngine();
    engine.setUseClientMode(true);

    shakeHands(engine, CertifiedKey.read(dir.resolve("pem"), dir.resolve("key")));

    assertThat(engine.getSession().getPeerCertificates())
        .containsExactly(leaf.certificate(), issuer.certificate());
  }

  @ParameterizedTest
  @CsvSource({"RSASSA-PSS, SHA256withRSA", "Ed448, Ed448"})
  void aKeyThatCannotServeReplacesNoOther(String key, String signature) throws Exception {
    var tls = new ServerTls(selfSigned("EC", "SHA256withECDSA"));
    CertifiedKey useless = selfSigned(key, signature);

    assertThatThrownBy(() -> tls.renew(useless)).hasMessageContaining("the key is " + key);
  }

  @Test
  void aChainThatIsCutShortInsideACertificateIsRefused(@TempDir Path dir) throws Exception {
    String one = Pem.text(Authority.create("issuer").certificate());

    for (int length = 1; length < one.strip().length(); length += 3) {
      Path file = Files.writeString(dir.resolve("pem"), one + one.substring(0, length));
      assertThatThrownBy(() -> Pem.readCertificates(file)).hasMessageContaining("cut short");
    }
  }

  private static Future<?> shakeHands(SSLEngine engine, CertifiedKey own) throws Exception {
    var dialling = new SslHandler(engine);
    var client = new EmbeddedChannel(dialling);
    var server = new EmbeddedChannel();
    server.pipeline().addLast(ServerTls.of(own).newHandler(server.alloc()));

    for (int flight = 0; flight < 3; flight++) {
      pass(client, server);
      pass(server, client);
    }
    return dialling.handshakeFuture();
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
      to.pipeline().fireChannelRead(bytes).fireChannelReadComplete();
    }
    to.runPendingTasks();
  }

  private static CertifiedKey selfSigned(String key, String signature) throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance(key).generateKeyPair();
    var name = new X500Principal("CN=api");
    Instant now = Instant.now();
    var builder =
        new JcaX509v3CertificateBuilder(
            name,
            BigInteger.ONE,
            Date.from(now.minus(Duration.ofHours(1))),
            Date.from(now.plus(Duration.ofHours(1))),
            name,
            pair.getPublic());
    X509Certificate certificate =
        new JcaX509CertificateConverter()
            .getCertificate(
                builder.build(new JcaContentSignerBuilder(signature).build(pair.getPrivate())));
    return new CertifiedKey(certificate, pair.getPrivate());
  }
}
