package latchkey.interop;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.export.Certificates;

/** OpenLDAP's server, with TLS on one port and StartTLS on another. */
final class Slapd extends Daemon {
  static final String BASE = "dc=example";
  static final String READER = "cn=reader," + BASE;
  static final String PASSWORD = "a password for tests";

  final int startTlsPort = freePort();

  /** Of this run, under a name that is none of the certificate's alternative names. */
  List<String> misnamed;

  private final Certificates certificates;

  Slapd(Path dir, Certificates certificates) throws IOException {
    super(dir);
    this.certificates = certificates;
  }

  /** The reader gets no more entries than this from a search, pages or not. */
  void start(String mostEntries) throws IOException {
    kill();

    Files.writeString(
        dir.resolve("slapd.conf"),
        """
    include /etc/ldap/schema/core.schema
    include /etc/ldap/schema/cosine.schema
    include /etc/ldap/schema/inetorgperson.schema
    modulepath /usr/lib/ldap
    moduleload back_mdb
    TLSCertificateFile %s
    TLSCertificateKeyFile %s
    sizelimit size.soft=500 size.hard=500 size.prtotal=%s
    database mdb
    dbnosync
    suffix dc=example
    rootdn cn=root,dc=example
    rootpw "%s"
    directory %s
    """
            .formatted(certificates.sink(), certificates.sinkKey(), mostEntries, PASSWORD, dir));
    try (var one = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      misnamed =
          List.of(
              "ldaps://localhost:" + one.getLocalPort(),
              "ldap://localhost:" + other.getLocalPort());
    }
    start();
    awaitListening();
  }

  List<String> urls() {
    return List.of("ldaps://" + address(), "ldap://" + HOST + ":" + startTlsPort);
  }

  @Override
  List<String> command() {
    return List.of(
        "/usr/sbin/slapd",
        "-d",
        "none",
        "-f",
        dir.resolve("slapd.conf").toString(),
        "-h",
        String.join(" ", misnamed).replace("localhost", "127.0.0.1")
            + " "
            + String.join(" ", urls().reversed()));
  }

  LDAPConnection asRoot() throws LDAPException {
    return new LDAPConnection(HOST, startTlsPort, "cn=root," + BASE, PASSWORD);
  }
}
