package latchkey.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Certificates and PKCS #8 keys as PEM files (RFC 7468). */
public final class Pem {
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String PRIVATE_KEY = "PRIVATE KEY";
  private static final Pattern WHOLE =
      Pattern.compile("-----BEGIN ([^-]+)-----[^-]*-----END \\1-----");
  private static final Pattern UNFINISHED = Pattern.compile("-----B|\n-{1,5}\\z");

  private Pem() {}

  /** The first in the file. */
  public static X509Certificate readCertificate(Path file) throws IOException {
    return readCertificates(file).getFirst();
  }

  /** At least one. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      var factory = CertificateFactory.getInstance("X.509");
      var certificates = new ArrayList<X509Certificate>();
      for (byte[] der : read(file, CERTIFICATE)) {
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(der)));
      }
      return certificates;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " does not hold a valid certificate", e);
    }
  }

  public static String text(X509Certificate certificate) {
    try {
      return text(CERTIFICATE, certificate.getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot encode the certificate", e);
    }
  }

  /** It is the secret itself. */
  public static String text(PrivateKey key) {
    return text(PRIVATE_KEY, key.getEncoded());
  }

  static PrivateKey readKey(Path file, String algorithm) throws IOException {
    try {
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(read(file, PRIVATE_KEY).getFirst()));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " does not hold a valid " + algorithm + " key", e);
    }
  }

  private static List<byte[]> read(Path file, String label) throws IOException {
    String begin = "-----BEGIN " + label + "-----";
    String text = Files.readString(file, ISO_8859_1);
    List<byte[]> sections =
        Pattern.compile(begin + "([^-]*)-----END " + label + "-----")
            .matcher(text)
            .results()
            .map(section -> Base64.getMimeDecoder().decode(section.group(1)))
            .toList();
    if (sections.isEmpty()) {
      throw new IOException(file + " has no complete " + begin + " section");
    }
    if (UNFINISHED.matcher(WHOLE.matcher(text).replaceAll("")).find()) {
      throw new IOException(file + " is cut short inside a section");
    }
    return sections;
  }

  private static String text(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}
