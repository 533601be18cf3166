package latchkey.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.util.List;
import latchkey.link.Authority;
import latchkey.link.CertifiedKey;
import latchkey.link.Identity;
import latchkey.link.Pem;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** The PEM files of an authority, of a sink on one host, and of a client of that sink. */
public record Certificates(Path ca, Path sink, Path sinkKey, Path client, Path clientKey) {
  public static Certificates write(Path dir, String host) throws IOException {
    return write(dir, host, "sink");
  }

  public static Certificates write(Path dir, String host, String commonName) throws IOException {
    Authority authority = Authority.create("sinks");
    CertifiedKey sink = authority.issueForApi(commonName, List.of(host));
    CertifiedKey client = authority.issue(new Identity("exporter", Identity.Kind.SERVER, "west"));
    Files.createDirectories(dir);
    return new Certificates(
        Files.writeString(dir.resolve("ca.pem"), Pem.text(authority.certificate())),
        Files.writeString(dir.resolve("sink.pem"), Pem.text(sink.certificate())),
        Files.writeString(dir.resolve("sink.key"), Pem.text(withPublicPart(sink))),
        Files.writeString(dir.resolve("client.pem"), Pem.text(client.certificate())),
        Files.writeString(dir.resolve("client.key"), Pem.text(client.key())));
  }

  /** GnuTLS cannot read a key as Java writes it, without its public part. */
  private static PrivateKey withPublicPart(CertifiedKey own) throws IOException {
    var known = SubjectPublicKeyInfo.getInstance(own.certificate().getPublicKey().getEncoded());
    var secret = ((java.security.interfaces.ECPrivateKey) own.key()).getS();
    var whole = new ECPrivateKey(256, secret, known.getPublicKeyData(), null);
    return new JcaPEMKeyConverter().getPrivateKey(new PrivateKeyInfo(known.getAlgorithm(), whole));
  }
}
