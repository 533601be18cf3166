package latchkey.link;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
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
    var signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    signature.update(certificate().getEncoded());
    byte[] signed = signature.sign();
    signature.initVerify(certificate().getPublicKey());
    signature.update(certificate().getEncoded());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("the key does not belong to the certificate");
    }
  }

  @Override
  public String toString() {
    return certificate().getSubjectX500Principal().getName();
  }
}
