package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import latchkey.config.LabFile;
import latchkey.lab.AuditLog;
import latchkey.lab.FleetSize;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The collection, against real sshds and a simulated router. Each test has a job of its own. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AnsibleIT {
  private static final int HOSTS = 40;
  private static final String PLAY = "python /usr/bin/ansible-playbook -i inventory -f 10 ";
  private static final String PLAYS = PLAY + "$CHECKOUT/tests/src/test/resources/interop/ansible/";
  private static final String EXAMPLE = PLAY + "$CHECKOUT/examples/ansible/playbook.yaml";

  @TempDir static Path labDir;
  private static Lab lab;
  private static LinuxHosts linux;
  private static Iterator<LabFile.Job> operators;

  @TempDir Path home;
  private Workstation station;
  private final List<Sshd> hosts = new ArrayList<>();
  private final List<String> inventory = new ArrayList<>();

  @BeforeAll
  static void start() throws Exception {
    var fleet = new FleetSize(42, 20, 40, List.of(1.0, 1.0, 1.0));
    lab = Lab.up(labDir, new LabOptions().brief().servers(1).fleet(fleet));
    List<String> names = IntStream.range(0, HOSTS).mapToObj(n -> "host-" + n).toList();
    linux = LinuxHosts.add(labDir, lab.file(), names);
    operators = lab.file().jobs().stream().filter(it -> it.role().equals("operator")).iterator();
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @BeforeEach
  void install() throws Exception {
    Tool.ANSIBLE.require();
    Tool.SSHPASS.require();
    station = new Workstation(home, lab.file(), operators.next());
    station.installPythonClient();
    station.succeed("ansible-galaxy collection install --offline \"$CHECKOUT/clients/ansible\"");
  }

  @AfterEach
  void stopHosts() {
    hosts.forEach(Sshd::close);
  }

  @Test
  void modulesRunOnFortyHostsWithOneSignInAndOneTokenEach() throws Exception {
    startHosts(HOSTS);

    station.succeed(
        "ANSIBLE_SSH_ARGS='-o ControlMaster=auto -o ControlPersist=10m' " + PLAYS + "modules.yaml");

    for (int n = 0; n < HOSTS; n++) {
      assertThat(home.resolve("fetched/host-" + n)).hasContent("for host-" + n);
      assertThat(hosts.get(n).passwords()).hasSize(1);
    }
    assertOneSignInAndLogins(HOSTS);
  }

  @Test
  void anIdleTimeOutAndAResetEachBringANewToken() throws Exception {
    startHosts(1);

    station.succeed(PLAYS + "reconnect.yaml");

    assertOneSignInAndLogins(3);
  }

  @Test
  void aSharedConnectionThatGivesNoSessionBringsANewToken() throws Exception {
    startHosts(1);
    Path ssh =
        Sshd.script(
            home.resolve("breaks-the-shared-one"),
            """
            for socket in "$HOME"/.ansible/cp/*; do ssh -qF none -S "$socket" -O exit 127.0.0.1; rm -f "$socket"; done
            exec ssh -q "$@"
            """);
    Files.writeString(
        home.resolve("tasks.yaml"),
        """
        - hosts: all
          gather_facts: no
          tasks:
            - raw: show version
            - raw: show clock
            - {raw: show clock, vars: {ansible_ssh_extra_args: -q}}
            - {raw: show clock, vars: {ansible_ssh_extra_args: -4qE ssh.log}}
            - {raw: show clock, vars: {ansible_ssh_extra_args: -Essh.log}}
        """);

    station.succeed(PLAY + "tasks.yaml -c latchkey.tokens.ssh -e ansible_ssh_executable=" + ssh);

    assertOneSignInAndLogins(5);
  }

  @Test
  void aProxyCommandWouldMintWithThePlaysKeyAndServers() throws Exception {
    startHosts(1);
    Path ssh = Sshd.script(home.resolve("notes-its-job"), "env >~/environment; exec ssh \"$@\"");
    String inVariables =
        " -e \"latchkey_key=$LATCHKEY_KEY latchkey_servers=$LATCHKEY_SERVERS ansible_ssh_executable=%s\""
            .formatted(ssh);

    station.succeed("env -u LATCHKEY_KEY -u LATCHKEY_SERVERS " + EXAMPLE + inVariables);

    assertThat(home.resolve("environment"))
        .content()
        .contains("LATCHKEY_KEY=" + station.job().key(), "LATCHKEY_SERVERS=https://127.0.0.1");
  }

  @Test
  void withNoSharedConnectionEachSshHasItsOwnToken() throws Exception {
    startHosts(1);

    station.succeed("ANSIBLE_SSH_ARGS='-o ControlMaster=no' " + PLAYS + "modules.yaml");

    List<String> passwords = hosts.getFirst().passwords();
    assertThat(passwords).hasSizeGreaterThan(4).doesNotHaveDuplicates();
    assertOneSignInAndLogins(passwords.size());
  }

  @Test
  void aDelegateGetsATokenForItself() throws Exception {
    startHosts(2);
    startHost("alias latchkey_device=host-2", "host-2");

    station.succeed(PLAYS + "delegate.yaml");

    assertThat(hosts.getFirst().passwords()).isEmpty();
    assertOneSignInAndLogins(2);
  }

  @Test
  void aTemplateForTheDeviceNamesTheDelegate() throws Exception {
    startHosts(2);
    startHost("alias", "host-2");
    Files.writeString(
        home.resolve("names.yaml"),
        "latchkey_device: \"{{ inventory_hostname | replace('alias', 'host-2') }}\"");

    station.succeed(PLAYS + "delegate.yaml -e @names.yaml");

    assertThat(hosts.getFirst().passwords()).isEmpty();
    assertOneSignInAndLogins(2);
  }

  @Test
  void aDelegateNeedsNoDeviceForTheFirstHostAndTakesNoneOfItsArguments() throws Exception {
    startHost("alias asset=host-1", "host-1");
    Files.writeString(
        home.resolve("from-here.yaml"),
        """
        - hosts: localhost
          gather_facts: no
          vars: {latchkey_device: "{{ asset }}", ansible_connection: latchkey.tokens.ssh}
          tasks: [{raw: show clock, delegate_to: alias}]
        """);
    Files.writeString(
        home.resolve("relay.yaml"),
        "ansible_ssh_extra_args: -o SetEnv=TO={{ inventory_hostname }}");

    station.succeed(PLAY + "from-here.yaml");
    assertThat(station.run(PLAY + "from-here.yaml -e @relay.yaml").output())
        .contains("ansible_ssh_extra_args of alias depends on inventory_hostname");

    assertOneSignInAndLogins(1);
  }

  @Test
  void eachKeyHasItsOwnShellThroughNetworkCliAndAResetEndsBoth() throws Exception {
    Tool.CISCO_IOS.require();
    LabFile.Job other =
        lab.file().jobs().stream()
            .filter(it -> it.role().equals("read-only"))
            .findFirst()
            .orElseThrow();
    try (var router = new Router(home, lab.file(), "west-eos-0", "west")) {
      station.trust(router.knownHostsLine());
      list("west-eos-0", router.port());

      station.succeed(PLAYS + "two-keys.yaml -e other_key=" + other.key());

      assertThat(router.events("login"))
          .map(it -> it.substring(0, it.indexOf('+')))
          .containsExactly(station.job().name(), other.name(), other.name());
    }
  }

  @Test
  void theExampleLogsInOnceForEachRunAndShowsNoSecret() throws Exception {
    startHosts(1);

    String output = station.succeed(EXAMPLE) + station.succeed(EXAMPLE + " -vvvvv");

    assertOneSignInAndLogins(2);
    assertThat(output)
        .contains("the version of job-", "the clock of job-")
        .doesNotContain(hosts.getFirst().passwords())
        .doesNotContain(station.job().key());
  }

  @Test
  void aRefusalSaysWhyAndNoTokenIsSentTwice() throws Exception {
    startHosts(1);

    assertThat(station.run(EXAMPLE + " -e latchkey_device=nowhere").output())
        .contains("Latchkey gave no token for nowhere", "no such device");
    assertThat(station.run(EXAMPLE + " -e '{latchkey_key: null}'").output()).contains("is blank");
    assertThat(hosts.getFirst().passwords()).isEmpty();

    assertThat(station.run(EXAMPLE + " -e latchkey_device=host-1").status()).isNotZero();
    assertThat(hosts.getFirst().passwords()).hasSize(1);
  }

  @Test
  void iosModulesAFileCopyAndAReconnectWorkThroughNetworkCli() throws Exception {
    Tool.CISCO_IOS.require();
    // To Latchkey it is a switch whose names have tags, so only the mint's name will do.
    try (var router = new Router(home, lab.file(), "west-eos-0", "west")) {
      station.trust(router.knownHostsLine());
      list("west-eos-0", router.port());
      Files.writeString(home.resolve("image"), "new software");

      String output = station.succeed(PLAYS + "ios.yaml -vvvv");

      assertThat(router.events("stored")).containsExactly("flash:image new software");
      assertThat(router.events("login"))
          .allMatch(it -> it.startsWith(station.job().name() + "+"))
          .noneMatch(it -> output.contains(it.substring(it.indexOf(' ') + 1)));
      assertOneSignInAndLogins(4);
    }
  }

  private void assertOneSignInAndLogins(int logins) {
    var audit = new AuditLog(lab.file().servers());
    String job = ":" + station.job().name();
    audit.await(logins, "\"event\":\"redeem\"", job + ":");
    assertThat(audit.count("\"event\":\"sign_in\"", job + '"')).isOne();
    assertThat(audit.count("\"event\":\"mint\"", job + '"')).isEqualTo(logins);
    assertThat(audit.count("\"event\":\"redeem\"", job + ":")).isEqualTo(logins);
    assertThat(audit.count("already_used")).isZero();
  }

  private void startHosts(int count) throws Exception {
    for (int n = 0; n < count; n++) {
      startHost("host-" + n, "host-" + n);
    }
  }

  private void startHost(String entry, String device) throws Exception {
    Sshd host = linux.start(device, station);
    hosts.add(host);
    list(
        entry
            + " ansible_python_interpreter=/usr/bin/python3"
            + " ansible_ssh_common_args='-F none -o UserKnownHostsFile=%s/.ssh/known_hosts'"
                .formatted(home),
        host.port());
  }

  private void list(String entry, int port) throws Exception {
    inventory.add(entry + " ansible_host=127.0.0.1 ansible_port=" + port);
    Files.write(home.resolve("inventory"), inventory);
  }
}
