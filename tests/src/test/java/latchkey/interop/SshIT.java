package latchkey.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.cli.Launcher;
import latchkey.cli.Launcher.Result;
import latchkey.lab.AuditLog;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code latchkey ssh} and the examples, against a real sshd that asks Latchkey over RADIUS. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SshIT {
  private static final String USER = "job-0";
  private static final String SSH = "latchkey ssh -F $HOME/ssh_config ";
  private static final String SCP = "latchkey scp -F $HOME/ssh_config ";

  @TempDir static Path labDir;
  private static Lab lab;
  private static LinuxHosts linux;

  @TempDir Path home;
  private Workstation station;
  private Sshd device;

  @BeforeAll
  static void start() throws Exception {
    lab = Lab.up(labDir, new LabOptions().brief().servers(1));
    linux = LinuxHosts.add(labDir, lab.file(), List.of("switch", "bastion"));
    // This retires the job's plain name, which is the only one that the sshd has an account for.
    assertThat(Launcher.run(labDir, "revoke", USER, "--lab", labDir).status()).isZero();
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @BeforeEach
  void startDevice() throws Exception {
    station = new Workstation(home, lab.file(), lab.file().jobs().getFirst());
    device = linux.start("switch", station);
    Files.writeString(
        home.resolve("ssh_config"),
        """
        HostName 127.0.0.1
        Port %d
        UserKnownHostsFile %s/.ssh/known_hosts
        """
            .formatted(device.port(), home));
    Sshd.script(home.resolve("latchkey"), "exec " + Launcher.inShell(home) + " \"$@\"");
  }

  @AfterEach
  void stopDevice() {
    if (device != null) {
      device.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyboard-interactive", "password"})
  void aTokenLetsLatchkeySshInAndNobodyASecondTime(String method) throws Exception {
    Result first =
        run(SSH + "-o PreferredAuthentications=" + method + " switch -- 'show version; exit 7'");
    assertThat(first).as(device.log()).isEqualTo(new Result(7, "the version of job-0\n"));
    assertThat(device.passwords()).hasSize(1);
    String token = device.passwords().getFirst();

    long reuses = audit().count("already_used");
    Result second = sshWithPassword(token);

    assertThat(second.status()).isEqualTo(255);
    assertThat(second.output()).contains("Permission denied");
    // PAM does not show why it refuses.
    audit().await(reuses + 1, "already_used");
    assertThat(device.passwords()).containsExactly(token, token);
    assertThat(home).isDirectoryNotContaining("glob:**/latchkey-ssh*");
  }

  @Test
  void theTokenIsInNoCommandLineEnvironmentOrFileWhileSshRuns() throws Exception {
    Process latchkey = station.shell(SSH + "switch -- 'show clock; read -r _'").start();
    readUntil(latchkey.inputReader(), "the clock");
    String token = device.passwords().getFirst();

    List<ProcessHandle> children = latchkey.descendants().toList();
    assertThat(children).anyMatch(child -> child.info().command().orElse("").endsWith("/ssh"));
    for (ProcessHandle child : children) {
      for (String file : List.of("cmdline", "environ")) {
        assertThat(Path.of("/proc/" + child.pid(), file)).content(UTF_8).doesNotContain(token);
      }
      if (child.info().command().orElse("").endsWith("/ssh")) {
        assertThat(Path.of("/proc/" + child.pid(), "environ"))
            .content(UTF_8)
            .doesNotContain(station.job().key());
      }
    }
    assertThat(run("grep -r --devices=skip " + token + " $HOME/latchkey-ssh*").status())
        .isEqualTo(1);
    latchkey.getOutputStream().close();
    latchkey.waitFor();
  }

  /** Both hosts have one address and one user, so their prompts are the same to the letter. */
  @Test
  void theUserAnswersAJumpHostAndAHostKeyQuestionAtTheTerminal() throws Exception {
    try (var jump = new Sshd(home.resolve("jump"), USER, "pam_permit.so")) {
      Files.writeString(home.resolve(".ssh/known_hosts"), jump.knownHostsLine());
      String ssh =
          SSH + "-o ProxyJump=" + USER + "@127.0.0.1:" + jump.port() + " switch -- show clock";
      Process terminal =
          station.shell("script --quiet --return --command '" + ssh + "' /dev/null").start();

      String screen = answer(terminal, "Password: ", "the jump host's own");
      screen += answer(terminal, "[fingerprint])? ", "yes");
      screen += readUntil(terminal.inputReader(), "the clock of job-0");

      assertThat(terminal.waitFor()).isZero();
      assertThat(jump.passwords()).containsExactly("the jump host's own");
      assertThat(device.passwords()).hasSize(1);
      assertThat(screen).doesNotContain(device.passwords().getFirst(), "host's own");
    }
  }

  @Test
  void itTakesTheUsualOptionsAndOnlyTheCallersOwnName() throws Exception {
    assertThat(run(SSH + "-4Tp" + device.port() + " job-0@switch -q show version --help"))
        .isEqualTo(new Result(0, "the version of job-0\n"));
    assertThat(run(SSH + "root@switch"))
        .isEqualTo(new Result(1, "latchkey: your tokens log in as job-0, not as root\n"));
    assertThat(run(SSH + "switch -p").output()).startsWith("-p needs a value");
    assertThat(device.passwords()).hasSize(1);
  }

  @Test
  void aPlainNameGivesWayToTheTaggedOne() throws Exception {
    try (var router = new Router(home, lab.file(), "west-eos-0", "west")) {
      station.trust(router.knownHostsLine());
      String ssh = SSH + "-T -p " + router.port() + " job-0@west-eos-0";

      assertThat(run("echo show version | " + ssh).output()).contains("Version 15.9");
      assertThat(router.events("login")).singleElement().asString().startsWith("job-0+");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"-J bastion", "-o ProxyJump=job-0@bastion", ""})
  void aJumpHostThatUsesLatchkeyGetsATokenOfItsOwn(String option) throws Exception {
    try (Sshd bastion = startBastion()) {
      if (option.isEmpty()) {
        configure("switch", "ProxyJump bastion");
      }

      assertThat(run(SSH + option + " switch show clock"))
          .isEqualTo(new Result(0, "the clock of job-0\n"));
      assertThat(device.passwords()).hasSize(1);
      assertThat(bastion.passwords()).hasSize(1).isNotEqualTo(device.passwords());
    }
  }

  @Test
  void inAChainOfJumpHostsOnlyLatchkeysGetTokens() throws Exception {
    try (Sshd bastion = startBastion();
        var other = new Sshd(home.resolve("other"), USER, "pam_permit.so")) {
      station.trust(other.knownHostsLine());
      Path user = Sshd.script(home.resolve("user"), "echo typed");

      station.succeed(
          "echo $LATCHKEY_KEY | SSH_ASKPASS=%s LATCHKEY_KEY= %s --key-file /dev/stdin -J bastion,job-0@other:%d switch show clock"
              .formatted(user, SSH, other.port()));

      assertThat(bastion.passwords()).hasSize(1).doesNotContain("typed");
      assertThat(other.passwords()).containsExactly("typed");
    }
  }

  @Test
  void asItsOwnProxyCommandItHasTheJobsKeyAndFailsAtAQuestion() throws Exception {
    try (Sshd bastion = startBastion()) {
      configure("switch", "ProxyCommand " + SSH + "-W %h:%p bastion");

      station.succeed(SSH + "switch show clock");
      assertThat(bastion.passwords()).hasSize(1);

      String byOptions = "--server $LATCHKEY_SERVERS --ca $LATCHKEY_CA switch show clock";
      station.succeed("env -u LATCHKEY_SERVERS -u LATCHKEY_CA " + SSH + byOptions);
      assertThat(bastion.passwords()).hasSize(2);

      Files.delete(home.resolve(".ssh/known_hosts"));
      assertThat(run(SSH + "switch show clock").output()).contains("needs a terminal");
    }
  }

  @Test
  void anotherUsersJumpHostCostsNoMintAndGetsNoEmptyPassword() throws Exception {
    try (var other = new Sshd(home.resolve("other"), "guest", "pam_permit.so")) {
      station.trust(other.knownHostsLine());

      Result result = run(SSH + "-J guest@of-guests:" + other.port() + " switch show clock");

      assertThat(result.status()).isEqualTo(255);
      assertThat(result.output()).contains("needs a terminal");
      assertThat(other.passwords()).isEmpty();
      assertThat(audit().text()).doesNotContain("of-guests");
    }
  }

  @Test
  void scpCopiesToFromThroughAndBetweenDevices() throws Exception {
    try (Sshd bastion = startBastion()) {
      Files.writeString(home.resolve("an image"), "new software");

      station.succeed(SCP + "-p -J bastion 'an image' job-0@switch:image");
      station.succeed(SCP + "switch:image bastion:");
      station.succeed(SCP + "-O bastion:image switch:again");
      station.succeed(SCP + "-B -O switch:again back");

      assertThat(home.resolve("back")).hasContent("new software");
      assertThat(device.passwords()).hasSize(4);
      assertThat(bastion.passwords()).hasSize(3);
      Result refused = run(SCP + "back nowhere:");
      assertThat(refused.status()).isNotZero();
      assertThat(refused.output()).contains("no such device");
    }
  }

  @Test
  void aLateAskerGetsANewToken() throws Exception {
    Files.delete(home.resolve(".ssh/known_hosts"));
    Path slowUser = Sshd.script(home.resolve("slow-user"), "sleep 6; echo yes");
    String mint = "\"event\":\"mint\"";
    long mints = audit().count(mint);

    Result result = run("SSH_ASKPASS=" + slowUser + " " + SSH + "switch -- show clock");

    assertThat(result.output()).contains("the clock of job-0");
    audit().await(mints + 2, mint);
  }

  @Test
  void withNoTerminalAnUnknownHostGetsNothing() throws Exception {
    Files.delete(home.resolve(".ssh/known_hosts"));

    Result result = run(SSH + "switch -- show clock");

    assertThat(result.status()).isEqualTo(255);
    assertThat(result.output()).contains("needs a terminal", "Host key verification failed");
    assertThat(device.passwords()).isEmpty();
  }

  @Test
  void aRefusalSaysWhyAndNothingElseIsTried() throws Exception {
    assertThat(run(SSH + "nowhere").output()).contains("no such device");
    assertThat(device.passwords()).isEmpty();

    Result wrongDevice = run(SSH + lab.file().devices().getFirst().name() + " -- show clock");

    assertThat(wrongDevice.status()).isEqualTo(255);
    assertThat(wrongDevice.output()).contains("the device did not take the token");
    assertThat(device.passwords()).hasSize(1);
  }

  @Test
  void theCurlExampleMintsATokenOrSaysWhyNot() throws Exception {
    Tool.CURL.require();
    Tool.JQ.require();

    String token = run("$CHECKOUT/examples/curl/token.sh switch").output().strip();

    assertThat(sshWithPassword(token)).isEqualTo(new Result(0, "the version of job-0\n"));
    Result refused = run("$CHECKOUT/examples/curl/token.sh nowhere");
    assertThat(refused.status()).isNotZero();
    assertThat(refused.output()).contains("no such device");
  }

  @Test
  void theNetmikoExampleRunsACommand() throws Exception {
    Tool.NETMIKO.require();
    station.installPythonClient();

    Result result =
        run(
            "python $CHECKOUT/examples/netmiko/show.py switch 'show version' --type linux --host 127.0.0.1 --port "
                + device.port());

    assertThat(result.output()).contains("the version of job-0");
    assertThat(device.passwords()).hasSize(1);
  }

  private Sshd startBastion() throws Exception {
    Sshd bastion = linux.start("bastion", station);
    configure("bastion", "Port " + bastion.port());
    return bastion;
  }

  private void configure(String host, String setting) throws IOException {
    Path file = home.resolve("ssh_config");
    Files.writeString(
        file, "Host %s\n%s\nHost *\n%s".formatted(host, setting, Files.readString(file)));
  }

  private static AuditLog audit() {
    return AuditLog.of(linux.server());
  }

  private Result sshWithPassword(String password) throws Exception {
    Path askpass = Sshd.script(home.resolve("askpass"), "echo " + password);
    return run(
        "env SSH_ASKPASS=%s SSH_ASKPASS_REQUIRE=force ssh -F $HOME/ssh_config -l %s -o NumberOfPasswordPrompts=1 -o PreferredAuthentications=keyboard-interactive switch show version"
            .formatted(askpass, USER));
  }

  private Result run(String line) throws Exception {
    return station.run(line);
  }

  /** Returns the screen up to the prompt. */
  private static String answer(Process terminal, String prompt, String text) throws IOException {
    String screen = readUntil(terminal.inputReader(), prompt);
    terminal.outputWriter().append(text).append('\n').flush();
    return screen;
  }

  private static String readUntil(Reader output, String end) throws IOException {
    var seen = new StringBuilder();
    while (seen.indexOf(end) < 0) {
      int next = output.read();
      assertThat(next).as("'%s' after: %s", end, seen).isNotNegative();
      seen.append((char) next);
    }
    return seen.toString();
  }
}
