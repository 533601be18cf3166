package latchkey.link;

import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** A certificate with its private key. */
public record CertifiedKey(X509Certificate certificate, PrivateKey key) {
  public static CertifiedKey read(Path certificateFile, Path keyFile) throws IOException {
    var certificate = Pem.readCertificate(certificateFile);
    return new CertifiedKey(
        certificate, Pem.readKey(keyFile, certificate.getPublicKey().getAlgorithm()));
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
