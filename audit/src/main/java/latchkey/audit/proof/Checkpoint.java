package latchkey.audit.proof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Set;
import latchkey.audit.Stored;
import latchkey.link.CertifiedKey;
import latchkey.link.Identity;

/** An audit record that holds a {@link Statement}, signed with its writer's key for the link. */
public final class Checkpoint {
  public static final String EVENT = "checkpoint";

  private static final String SIGNED = "signed";
  private static final String SIGNATURE = "signature";
  private static final String CERTIFICATE = "certificate";

  /** They hold no user's text, and no masking may touch them. */
  public static final Set<String> FIELDS = Set.of(SIGNED, SIGNATURE, CERTIFICATE);

  private static final String MARK = ",\"event\":\"" + EVENT + '"';

  final Statement statement;
  final X509Certificate certificate;

  private Checkpoint(Statement statement, X509Certificate certificate) {
    this.statement = statement;
    this.certificate = certificate;
  }

  /** Whether this record says that it is one. */
  public static boolean isClaimedBy(String line) {
    return line.contains(MARK);
  }

  /** For a reader who is shown less than is stored, and could test guesses against the hashes. */
  public static String withheld(String line) {
    return isClaimedBy(line)
        ? line.replaceAll(
            ",\"(" + SIGNED + '|' + SIGNATURE + ")\":\"[^\"]*", ",\"$1\":\"[withheld]")
        : line;
  }

  /** Names and values in turn. */
  static String[] fieldsOf(Statement statement, CertifiedKey key) {
    String text = statement.text();
    try {
      return new String[] {
        SIGNED, text,
        SIGNATURE, Base64.getEncoder().encodeToString(key.sign(text.getBytes(ISO_8859_1))),
        CERTIFICATE, Base64.getEncoder().encodeToString(key.certificate().getEncoded())
      };
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign a checkpoint", e);
    }
  }

  /**
   * Throws unless the certificate names the statement's server, or the store member that has sealed
   * it, and its key has signed it. Whether that certificate is to be trusted is the caller's to
   * say.
   */
  static Checkpoint in(String line) throws GeneralSecurityException {
    try {
      String text = Stored.field(line, SIGNED);
      var der =
          new ByteArrayInputStream(Base64.getDecoder().decode(Stored.field(line, CERTIFICATE)));
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(der);
      byte[] signature = Base64.getDecoder().decode(Stored.field(line, SIGNATURE));
      var statement = Statement.parse(text);
      if (!CertifiedKey.hasSigned(certificate, text.getBytes(ISO_8859_1), signature)
          || !maySign(CertifiedKey.identityIn(certificate), statement)) {
        throw new SignatureException("its server has not signed it");
      }
      return new Checkpoint(statement, certificate);
    } catch (IllegalArgumentException e) {
      throw new SignatureException("it is malformed", e);
    }
  }

  private static boolean maySign(Identity signer, Statement statement) {
    return statement.isSeal()
        ? signer.kind() == Identity.Kind.STORE && signer.id().equals(statement.sealedBy())
        : signer.id().equals(statement.server());
  }
}
