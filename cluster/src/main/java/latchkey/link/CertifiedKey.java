package latchkey.link;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * A certificate with its private key.
 *
 * @param chain the certificate, and then any that lead from it toward a root
 */
public record CertifiedKey(List<X509Certificate> chain, PrivateKey key) {
  public CertifiedKey(X509Certificate certificate, PrivateKey key) {
    this(List.of(certificate), key);
  }

  public static CertifiedKey read(Path certificateFile, Path keyFile) throws IOException {
    List<X509Certificate> chain = Pem.readCertificates(certificateFile);
    return new CertifiedKey(
        chain, Pem.readKey(keyFile, chain.getFirst().getPublicKey().getAlgorithm()));
  }

  public X509Certificate certificate() {
    return chain.getFirst();
  }

  /** Fails unless the key is the certificate's, and that is valid now. */
  public void checkUsable() throws GeneralSecurityException {
    certificate().checkValidity();
    byte[] text = certificate().getEncoded();
    if (!hasSigned(certificate(), text, sign(text))) {
      throw new GeneralSecurityException("the key does not belong to the certificate");
    }
  }

  /** With SHA-256, where the kind of key leaves a choice. */
  public byte[] sign(byte[] text) throws GeneralSecurityException {
    Signature signature = signatureFor(key);
    signature.initSign(key);
    signature.update(text);
    return signature.sign();
  }

  public static boolean hasSigned(X509Certificate signer, byte[] text, byte[] signed)
      throws GeneralSecurityException {
    Signature signature = signatureFor(signer.getPublicKey());
    signature.initVerify(signer.getPublicKey());
    signature.update(text);
    return signature.verify(signed);
  }

  /** The process that a certificate for the link names. */
  public static Identity identityIn(X509Certificate certificate) throws GeneralSecurityException {
    return IdentityName.in(certificate);
  }

  private static Signature signatureFor(Key key) throws GeneralSecurityException {
    return Signature.getInstance(
        switch (key.getAlgorithm()) {
          case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
          case "EC" -> "SHA256withECDSA";
          default -> key.getAlgorithm();
        });
  }

  @Override
  public String toString() {
    return certificate().getSubjectX500Principal().getName();
  }
}
