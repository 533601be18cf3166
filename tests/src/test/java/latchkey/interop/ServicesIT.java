package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.cli.Launcher;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.Terminal;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Programs that store a password, and the limits of a job's key, with the real commands. */
class ServicesIT {
  private static final String SHOW = "show version";

  @TempDir static Path dir;
  private static Lab lab;

  @TempDir Path home;
  private Workstation station;

  @BeforeAll
  static void start() {
    lab = Lab.up(dir, new LabOptions().brief().servers(1));
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @BeforeEach
  void becomeTheAdmin() throws Exception {
    station =
        new Workstation(home, lab.file(), new LabFile.Job("admin", lab.file().adminKey(), ""));
    Sshd.script(home.resolve("latchkey"), "exec " + Launcher.inShell(home) + " \"$@\"");
  }

  @Test
  void rancidBacksARouterUpThroughARotation() throws Exception {
    Tool.RANCID.require();
    try (var router = new Router(dir, lab.file(), "west-ios-0", "west")) {
      station.trust(router.knownHostsLine());
      Sshd.script(
          home.resolve("ssh"),
          "exec /usr/bin/ssh -p %d -o UserKnownHostsFile=%s/.ssh/known_hosts \"$@\""
              .formatted(router.port(), home));
      station.succeed(
          "latchkey new service rancid --groups operator --from 192.0.2.0/24 --expires 90d");
      apply("rancid.yaml");
      assertThat(backUpWith("rancid.password")).contains("hostname router");
      Terminal old = logIn("rancid.password", "west-nxos-0", "yes");

      station.succeed(
          """
          sed '/keys:/,$d' rancid.yaml >both.yaml
          latchkey new password rancid.password next.password --expires 10d >>both.yaml
          """);
      apply("both.yaml");
      assertThat(backUpWith("next.password")).contains("hostname router");
      assertThat(backUpWith("rancid.password")).contains("hostname router");
      assertThat(station.succeed("latchkey status")).containsOnlyOnce(":rancid expires at");

      station.succeed("{ sed '/- id:/,$d' both.yaml; tail -n 3 both.yaml; } >next.yaml");
      apply("next.yaml");
      assertThat(logIn("next.password", "west-nxos-0", "yes").run(west(), SHOW).word())
          .isEqualTo("yes");
      assertThat(old.run(west(), SHOW).word()).isEqualTo("no (revoked)");
      logIn("rancid.password", "west-nxos-0", "no (bad_credentials)");

      settle("latchkey lock rancid");
      logIn("next.password", "west-ios-0", "no (locked)");
      settle("latchkey unlock rancid");
      logIn(
          "next.password",
          "west-ios-0",
          "no (A revocation or a lock has ended this password. Ask an admin for a new one.)");
      assertThat(station.succeed("latchkey audit --user rancid --event redeem"))
          .contains(linesOf("next.password").getFirst(), "locked")
          .doesNotContain(linesOf("next.password").getLast());
    }
  }

  @Test
  void itWorksOverRadiusTooButNotFromAnotherAddressOrAfterItsExpiry() throws Exception {
    Tool.RADCLIENT.require();
    station.succeed(
        """
        latchkey new service poller --groups read-only --from 198.51.100.0/24 --expires 1d
        latchkey new service old --groups read-only --from 192.0.2.0/24 --expires 1s
        """);
    apply("poller.yaml old.yaml");

    assertThat(overRadiusFrom("198.51.100.7")).contains("Access-Accept", "shell:priv-lvl=1");
    assertThat(overRadiusFrom("198.51.100.7")).contains("Access-Accept");
    assertThat(overRadiusFrom("192.0.2.7")).contains("Access-Reject", "from this address");
    logIn("poller.password", "west-ios-0", "no (wrong_address)");
    logIn("old.password", "west-ios-0", "no (key_expired)");
    assertThat(station.succeed("latchkey status")).contains(":old has expired at");
    assertThat(
            station
                .run("sed -i 's/expires: .2/expires: \\x273/' old.yaml; latchkey apply old.yaml")
                .output())
        .contains("cannot change");
  }

  @Test
  void aJobsKeyWorksOnlyFromItsAddressesAndUntilItsExpiry() throws Exception {
    station.succeed(
        """
        latchkey new job near --groups read-only --from 127.0.0.0/8 --expires 1h
        latchkey new job far --groups read-only --from 192.0.2.0/24
        latchkey new job past --groups read-only --expires 1s
        """);
    apply("near.yaml far.yaml past.yaml");

    station.succeed("latchkey token west-ios-0 --key-file near.key");
    assertThat(station.run("latchkey token west-ios-0 --key-file far.key").output())
        .contains("from this address");
    assertThat(station.run("latchkey get locks --key-file past.key").output())
        .contains("has expired");
    assertThat(station.run("latchkey lock --here job-0 --key-file far.key").output())
        .contains("from this address");
    assertThat(station.succeed("latchkey status")).contains(":near expires at");
    assertThat(station.succeed("latchkey status --key-file near.key")).doesNotContain(":past");
  }

  /** With nothing but what rancid's own manual has a user write. */
  private String backUpWith(String file) throws Exception {
    List<String> login = linesOf(file);
    Files.writeString(
        home.resolve(".cloginrc"),
        "add user * {%s}\nadd password * {%s}\nadd method * ssh\nadd autoenable * 1\n"
            .formatted(login.getFirst(), login.getLast()));
    return station.succeed(
        "chmod 600 .cloginrc; rm -f 127.0.0.1.new; rancid -t cisco 127.0.0.1 && cat 127.0.0.1.new");
  }

  private Terminal logIn(String file, String device, String answer) throws Exception {
    List<String> login = linesOf(file);
    var terminal = new Terminal(device(device), login.getFirst(), "0");
    assertThat(terminal.logIn(west(), login.getLast()).word()).isEqualTo(answer);
    return terminal;
  }

  private String overRadiusFrom(String address) throws Exception {
    List<String> login = linesOf("poller.password");
    LabFile.Device router = device("west-ios-1");
    return Tool.RADCLIENT.run(
        "User-Name=%s,User-Password=%s,Calling-Station-Id=%s,Message-Authenticator=0x00,Packet-Src-IP-Address=%s"
            .formatted(login.getFirst(), login.getLast(), address, router.address()),
        List.of("-x", west().radius(), "auth", router.secret()));
  }

  private void apply(String files) throws Exception {
    settle("latchkey apply " + files);
  }

  /** Every server has a change within 2 s. */
  private void settle(String line) throws Exception {
    station.succeed(line + " && sleep 2");
  }

  private List<String> linesOf(String file) throws Exception {
    return Files.readAllLines(home.resolve(file));
  }

  private static LabFile.Device device(String name) {
    return lab.file().devices().stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private static LabFile.Server west() {
    return lab.file().region("west").servers().getFirst();
  }
}
