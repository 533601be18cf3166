package latchkey.link;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority. No running process loads this class or needs its key. */
public record Authority(CertifiedKey root) {
  private static final String NAME = "Latchkey cluster ";

  /** Validity starts long ago, so that a clock that jumps back locks no process out. */
  private static final Instant VALID_FROM = Instant.EPOCH;

  private static final Duration LIFETIME = Duration.ofDays(20 * 365);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A new authority with a new P-256 key. */
  public static Authority create(String cluster) {
    try {
      KeyPair keys = newKeys();
      X500Name name = name(NAME + cluster);
      var draft =
          draft(name, name, keys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Authority(new CertifiedKey(sign(draft, keys.getPrivate()), keys.getPrivate()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot create a certificate authority", e);
    }
  }

  public X509Certificate certificate() {
    return root.certificate();
  }

  /** What a process shows on the link. It names no host, so it cannot pass for an API server. */
  public CertifiedKey issue(Identity identity) {
    var name = new GeneralName(GeneralName.uniformResourceIdentifier, IdentityName.of(identity));
    return issue(
        identity.id(),
        new GeneralNames(name),
        KeyPurposeId.id_kp_serverAuth,
        KeyPurposeId.id_kp_clientAuth);
  }

  /** What a server shows to HTTPS clients. It holds no identity, so the link refuses it. */
  public CertifiedKey issueForApi(String processId, Collection<String> hosts) {
    var names = hosts.stream().map(Authority::hostName).toArray(GeneralName[]::new);
    return issue(processId, new GeneralNames(names), KeyPurposeId.id_kp_serverAuth);
  }

  private CertifiedKey issue(String subject, GeneralNames names, KeyPurposeId... purposes) {
    try {
      KeyPair keys = newKeys();
      var issuer = X500Name.getInstance(certificate().getSubjectX500Principal().getEncoded());
      var issuerKey =
          new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate().getPublicKey());
      var draft =
          draft(issuer, name(subject), keys)
              .addExtension(Extension.authorityKeyIdentifier, false, issuerKey)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, names);
      return new CertifiedKey(sign(draft, root.key()), keys.getPrivate());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for " + subject, e);
    }
  }

  /** Whether its issuer has the name of some cluster's authority. That proves nothing. */
  public static boolean isNamedBy(X509Certificate certificate) {
    return certificate.getIssuerX500Principal().getName().startsWith("CN=" + NAME);
  }

  private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair keys)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(VALID_FROM),
            Date.from(Instant.now().plus(LIFETIME)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    return new JcaX509CertificateConverter().getCertificate(draft.build(signer));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X500Name name(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static GeneralName hostName(String host) {
    boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }
}
