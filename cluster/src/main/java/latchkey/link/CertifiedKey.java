package latchkey.link;

import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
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

  @Override
  public String toString() {
    return certificate().getSubjectX500Principal().getName();
  }
}
