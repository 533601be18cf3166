package latchkey.link;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;

/**
 * What a process proves itself with on the link, and whom it trusts: its cluster's authority, and a
 * second during a rotation.
 */
public final class Credentials {
  /** Long enough for a cold process on a starved machine. */
  static final long HANDSHAKE_MS = 60_000;

  private static final Executor HANDSHAKES =
      Executors.newFixedThreadPool(2, new DefaultThreadFactory("link-handshake", true));

  private final Identity identity;
  private final SSLContext context;

  public Credentials(List<X509Certificate> authorities, CertifiedKey own) throws IOException {
    try {
      identity = IdentityName.in(own.certificate());
      var trusted = KeyStore.getInstance("JKS");
      trusted.load(null, null);
      for (X509Certificate authority : authorities) {
        trusted.setCertificateEntry("authority-" + trusted.size(), authority);
      }
      var trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);
      context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {own.keyManager()}, trust.getTrustManagers(), null);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the link's certificate: " + e.getMessage(), e);
    }
  }

  public static Credentials read(Path authorityFile, Path certificateFile, Path keyFile)
      throws IOException {
    return new Credentials(
        Pem.readCertificates(authorityFile), CertifiedKey.read(certificateFile, keyFile));
  }

  public Identity identity() {
    return identity;
  }

  SslHandler dialling(Channel channel, Lane lane) {
    return handler(channel, true, lane);
  }

  SslHandler accepting(Channel channel) {
    return handler(channel, false, Lane.values());
  }

  /** Who is at the other end of a finished handshake. */
  static Identity peer(SSLEngine engine) throws IOException, GeneralSecurityException {
    Identity named =
        IdentityName.in((X509Certificate) engine.getSession().getPeerCertificates()[0]);
    return new Identity(
        named.id(), named.kind(), named.region(), Protocol.agreedBy(engine).level());
  }

  private SslHandler handler(Channel channel, boolean dialling, Lane... lanes) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(dialling);
    var parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
    parameters.setNamedGroups(new String[] {"x25519"});
    parameters.setNeedClientAuth(true);
    parameters.setApplicationProtocols(
        Protocol.offers(lanes).map(Protocol::name).toArray(String[]::new));
    engine.setSSLParameters(parameters);
    // Work for a connection that its dialler has given up is skipped, so a queue always drains.
    Executor work =
        task ->
            HANDSHAKES.execute(
                () -> {
                  if (channel.isActive()) {
                    task.run();
                  }
                });
    var handler = new SslHandler(engine, work);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_MS);
    handler.setCloseNotifyFlushTimeoutMillis(100);
    return handler;
  }
}
