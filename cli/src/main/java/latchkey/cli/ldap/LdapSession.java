package latchkey.cli.ldap;

import static java.util.Objects.requireNonNull;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.ExtendedResult;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultReference;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;
import latchkey.config.LdapSyncFile;
import latchkey.config.SecretFile;
import latchkey.link.Trust;
import org.jspecify.annotations.Nullable;

/** One bound connection over TLS. Each read gives all that was asked for, or throws. */
final class LdapSession implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 10_000;
  private static final int ANSWER_TIMEOUT_MS = 60_000;
  private static final String TREES = "namingContexts";

  /** The tag of an alternative name, by RFC 5280 §4.2.1.6. */
  private static final int IP_ADDRESS = 7;

  /** OpenLDAP's usual limit, and half of Active Directory's. */
  private static final int PAGE_SIZE = 500;

  /** Active Directory refers every search of a domain's root to these, which hold no people. */
  private static final Pattern OWN_PARTITION =
      Pattern.compile(
          "(?i)ldaps?://[^/]*/(DC=DomainDnsZones|DC=ForestDnsZones|CN=Configuration),DC=.*");

  private final LDAPConnection connection;
  private int pageSize = PAGE_SIZE;

  LdapSession(LdapSyncFile file) throws IOException, LDAPException {
    String password = SecretFile.read(file.passwordFile());
    SSLSocketFactory tls = Trust.socketsFor(file.ca());
    var options = new LDAPConnectionOptions();
    options.setConnectTimeoutMillis(CONNECT_TIMEOUT_MS);
    options.setResponseTimeoutMillis(ANSWER_TIMEOUT_MS);
    options.setUseSynchronousMode(true);
    // RFC 6125 §6.4.4: the CN of a certificate with alternative names is no host name.
    options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true, false));
    boolean startsTls = file.url().getScheme().equals("ldap");
    int port = file.url().getPort() >= 0 ? file.url().getPort() : startsTls ? 389 : 636;
    connection =
        new LDAPConnection(
            startsTls ? SocketFactory.getDefault() : tls, options, file.url().getHost(), port);
    try {
      if (startsTls) {
        ExtendedResult result =
            connection.processExtendedOperation(new StartTLSExtendedRequest(tls));
        if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
          throw new LDAPException(result);
        }
      }
      checkLoopback(file.url().getHost());
      connection.bind(file.bindDn(), password);
    } catch (LDAPException | IOException e) {
      connection.close();
      throw e;
    }
  }

  /** The library takes any certificate from a loopback address, where any user may listen. */
  private void checkLoopback(String host) throws IOException {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    if (address == null || !address.isLoopbackAddress()) {
      return;
    }
    var shown =
        (X509Certificate) requireNonNull(connection.getSSLSession()).getPeerCertificates()[0];
    try {
      Collection<List<?>> names = shown.getSubjectAlternativeNames();
      if (names == null || !names.contains(List.of(IP_ADDRESS, address.getHostAddress()))) {
        throw new IOException(
            "hostname verification failed: the directory's certificate is not for " + host);
      }
    } catch (CertificateParsingException e) {
      throw new IOException("cannot read the directory's certificate", e);
    }
  }

  /** The whole subtree, in pages (RFC 2696). */
  void search(String base, Filter filter, Consumer<Entry> each, String... attributes)
      throws LDAPException {
    var request = new SearchRequest(base, SearchScope.SUB, filter, attributes);
    SearchResult page = firstPageOf(request);
    while (true) {
      for (SearchResultReference reference : requireNonNull(page.getSearchReferences())) {
        String url = reference.getReferralURLs()[0];
        if (!OWN_PARTITION.matcher(url).matches()) {
          throw new LDAPException(
              ResultCode.REFERRAL, "part of " + base + " is on another server, " + url);
        }
      }
      requireNonNull(page.getSearchEntries()).forEach(each);
      SimplePagedResultsControl paging = SimplePagedResultsControl.get(page);
      if (paging == null || !paging.moreResultsToReturn()) {
        return;
      }
      request.setControls(new SimplePagedResultsControl(pageSize, paging.getCookie(), true));
      page = connection.search(request);
    }
  }

  /**
   * OpenLDAP refuses a page that is larger than its limit, which it does not tell. With no pages, a
   * result that is cut short is an error too.
   */
  private SearchResult firstPageOf(SearchRequest request) throws LDAPException {
    for (; pageSize > 0; pageSize /= 2) {
      request.setControls(new SimplePagedResultsControl(pageSize, true));
      try {
        return connection.search(request);
      } catch (LDAPException e) {
        if (!e.getResultCode().equals(ResultCode.ADMIN_LIMIT_EXCEEDED)) {
          throw e;
        }
      }
    }
    request.clearControls();
    return connection.search(request);
  }

  /** Null if there is no such entry. */
  @Nullable Entry read(String dn, String... attributes) throws LDAPException {
    return connection.getEntry(dn, attributes);
  }

  /** False if it does not tell its naming contexts. */
  boolean isOutsideItsTrees(DN dn) throws LDAPException {
    Entry root = read("", TREES);
    String[] trees = root == null ? null : root.getAttributeValues(TREES);
    if (trees == null) {
      return false;
    }
    for (String tree : trees) {
      if (dn.isDescendantOf(tree, true)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    connection.close();
  }
}
