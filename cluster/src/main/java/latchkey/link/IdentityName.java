package latchkey.link;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** An identity as a certificate's alternative name: {@code latchkey:store/west/west-store-0-1}. */
final class IdentityName {
  private static final Pattern FORM =
      Pattern.compile("latchkey:(directory|store|server)/([^/]+)/([^/]+)");

  private IdentityName() {}

  static String of(Identity identity) {
    String kind = identity.kind().name().toLowerCase(Locale.ROOT);
    return "latchkey:" + kind + "/" + identity.region() + "/" + identity.id();
  }

  static Identity in(X509Certificate certificate) throws CertificateParsingException {
    var names = certificate.getSubjectAlternativeNames();
    for (List<?> name : names == null ? List.<List<?>>of() : names) {
      var parts = FORM.matcher(String.valueOf(name.get(1)));
      if (parts.matches()) {
        var kind = Identity.Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT));
        return new Identity(parts.group(3), kind, parts.group(2));
      }
    }
    throw new CertificateParsingException(
        certificate.getSubjectX500Principal() + " is not the certificate of a process");
  }
}
