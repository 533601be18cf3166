package latchkey.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A client that others wrote. Where it is missing a test skips, or fails if CI is "true". */
enum Tool {
  SCAPY("python3-scapy", "/usr/bin/python3", "-c", "import scapy.contrib.tacacs"),
  PERL("libauthen-tacacsplus-perl", "/usr/bin/perl", "-MAuthen::TacacsPlus", "-e1"),
  SSHD("openssh-server", "test", "-x", "/usr/sbin/sshd"),
  PAM_RADIUS(
      "libpam-radius-auth",
      "sh",
      "-c",
      "find /lib/ /lib64/ -maxdepth 3 -name pam_radius_auth.so | grep -q ."),
  UNSHARE(
      "util-linux, with user namespaces allowed,", "unshare", "--map-user=1000", "--mount", "true"),
  SSHPASS("sshpass", "sshpass", "-V"),
  ANSIBLE("ansible-core", "test", "-x", "/usr/bin/ansible-playbook"),
  CISCO_IOS("ansible", "/usr/bin/python3", "-c", "import ansible_collections.cisco.ios"),
  PIP("python3-pip", "/usr/bin/python3", "-c", "import setuptools, wheel, pip"),
  NETMIKO("python3-netmiko", "/usr/bin/python3", "-c", "import netmiko"),
  RANCID("rancid", "test", "-x", "/usr/bin/rancid"),
  CURL("curl", "curl", "--version"),
  JQ("jq", "jq", "--version"),
  PROMTOOL("prometheus", "promtool", "--version"),
  RADCLIENT("freeradius-utils", "radclient", "-v"),
  OATHTOOL("oathtool", "oathtool", "--version"),
  HAPROXY("haproxy", "/usr/sbin/haproxy", "-v"),
  RSYSLOG("rsyslog-gnutls", "/usr/sbin/rsyslogd", "-v"),
  SLAPD("slapd", "/usr/sbin/slapd", "-VV"),
  NODE(
      "nodejs, with npm's oidc-provider in target/oidc,",
      "node",
      "-e",
      "require.resolve('oidc-provider', {paths: ['target/oidc']})"),
  CHROMIUM(
      "chromium, with npm's playwright-core in target/browser,",
      "test",
      "-x",
      "/usr/bin/chromium",
      "-a",
      "-d",
      "target/browser/node_modules/playwright-core"),
  TSHARK("tshark", "tshark", "--interface=lo", "--list-data-link-types");

  private final String debianPackage;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> probe;

  Tool(String debianPackage, String... probe) {
    this.debianPackage = debianPackage;
    this.probe = List.of(probe);
  }

  void require() throws InterruptedException {
    if (!isInstalled()) {
      String missing = "the Debian package " + debianPackage + " is not installed, or may not run";
      assertThat(System.getenv("CI")).withFailMessage(missing).isNotEqualTo("true");
      System.err.println("Skipped: " + missing);
      abort(missing);
    }
  }

  /** All that the program prints, errors too, given this input. */
  String run(String input, List<String> arguments) throws IOException {
    Process process = start(arguments);
    try (var in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
  }

  /** Its errors come with its output. The caller ends it. */
  Process start(List<String> arguments) throws IOException {
    var command = new ArrayList<>(arguments);
    command.addFirst(probe.getFirst());
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  private boolean isInstalled() throws InterruptedException {
    try {
      var quiet = new ProcessBuilder(probe).redirectErrorStream(true);
      return quiet.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor() == 0;
    } catch (IOException noSuchProgram) {
      return false;
    }
  }
}
