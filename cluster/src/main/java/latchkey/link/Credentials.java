package latchkey.link;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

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
  private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private volatile Contexts contexts;
  private volatile CheckedChains checked = CheckedChains.NONE;

  private record Contexts(
      CertifiedKey own,
      Expiry expiry,
      X509TrustManager trust,
      SslContext listening,
      Map<Lane, SslContext> diallers) {}

  public Credentials(List<X509Certificate> authorities, CertifiedKey own) throws IOException {
    try {
      identity = IdentityName.in(own.certificate());
      contexts = contextsOf(authorities, own);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the link's certificate: " + e.getMessage(), e);
    }
  }

  /**
   * Uses these for new connections, and closes those whose peers it no longer trusts. It changes
   * nothing if they do not fit together, or are another process's.
   */
  public void renew(List<X509Certificate> authorities, CertifiedKey own)
      throws IOException, GeneralSecurityException {
    Identity named = IdentityName.in(own.certificate());
    if (!named.equals(identity)) {
      throw new GeneralSecurityException("the certificate is for " + named.id());
    }
    own.checkUsable();
    Contexts next = contextsOf(authorities, own);
    if (!trusts(next, own.chain())) {
      throw new GeneralSecurityException("none of the authorities has signed the certificate");
    }
    contexts = next;
    connections.forEach(channel -> channel.eventLoop().execute(() -> closeIfUntrusted(channel)));
  }

  private void closeIfUntrusted(Channel channel) {
    for (Map.Entry<String, ChannelHandler> each : channel.pipeline()) {
      try {
        if (each.getValue() instanceof SslHandler tls
            && !trusts(contexts, List.of(tls.engine().getSession().getPeerCertificates()))) {
          channel.close();
        }
      } catch (SSLPeerUnverifiedException unfinished) {
        channel.close(); // Its handshake would go by the old authorities.
      }
    }
  }

  private static boolean trusts(Contexts by, List<? extends Certificate> chain) {
    try {
      by.trust()
          .checkClientTrusted(
              chain.stream().map(X509Certificate.class::cast).toArray(X509Certificate[]::new),
              "UNKNOWN");
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  private Contexts contextsOf(List<X509Certificate> authorities, CertifiedKey own)
      throws IOException, GeneralSecurityException {
    var trusted = KeyStore.getInstance("JKS");
    trusted.load(null, null);
    for (X509Certificate authority : authorities) {
      trusted.setCertificateEntry("authority-" + trusted.size(), authority);
    }
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    var full = (X509ExtendedTrustManager) trust.getTrustManagers()[0];
    var ofDiallers = new DiallersTrust(full, authorities, () -> checked);
    var diallers = new EnumMap<Lane, SslContext>(Lane.class);
    for (Lane lane : Lane.values()) {
      // A dialler checks the process that the certificate names, and not a host.
      var builder = Tls.dialling(own).endpointIdentificationAlgorithm(null);
      diallers.put(lane, finish(builder, ofDiallers, lane));
    }
    return new Contexts(
        own,
        Expiry.of("link", own.chain()).orSooner(Expiry.of("authority", authorities)),
        full,
        finish(Tls.accepting(own).clientAuth(ClientAuth.REQUIRE), full, Lane.values()),
        diallers);
  }

  public static Credentials read(Path authorityFile, Path certificateFile, Path keyFile)
      throws IOException {
    return new Credentials(
        Pem.readCertificates(authorityFile), CertifiedKey.read(certificateFile, keyFile));
  }

  /** From now on, a chain that is known there is not checked again when its process is dialled. */
  public void rememberIn(CheckedChains chains) {
    checked = chains;
  }

  public Identity identity() {
    return identity;
  }

  /** As it was last renewed. */
  public CertifiedKey own() {
    return contexts.own();
  }

  /** The first among its own certificate and the authorities'. */
  public Expiry expiry() {
    return contexts.expiry();
  }

  SslHandler dialling(Channel channel, Lane lane) {
    return handler(channel, requireNonNull(contexts.diallers().get(lane)));
  }

  SslHandler accepting(Channel channel) {
    return handler(channel, contexts.listening());
  }

  /** Who is at the other end of a finished handshake. */
  static Identity peer(SSLEngine engine) throws IOException, GeneralSecurityException {
    Identity named =
        IdentityName.in((X509Certificate) engine.getSession().getPeerCertificates()[0]);
    return new Identity(
        named.id(), named.kind(), named.region(), Protocol.agreedBy(engine).level());
  }

  private static SslContext finish(SslContextBuilder builder, X509TrustManager trust, Lane... lanes)
      throws SSLException {
    return builder
        .trustManager(trust)
        .protocols("TLSv1.3")
        .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                SelectorFailureBehavior.NO_ADVERTISE,
                SelectedListenerFailureBehavior.ACCEPT,
                Protocol.offers(lanes).map(Protocol::name).toList()))
        .build();
  }

  private SslHandler handler(Channel channel, SslContext context) {
    connections.add(channel);
    // Work for a connection that its dialler has given up is skipped, so a queue always drains.
    Executor work =
        task ->
            HANDSHAKES.execute(
                () -> {
                  if (channel.isActive()) {
                    task.run();
                  }
                });
    var handler = context.newHandler(channel.alloc(), work);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_MS);
    handler.setCloseNotifyFlushTimeoutMillis(100);
    return handler;
  }
}
