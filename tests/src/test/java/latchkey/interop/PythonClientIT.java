package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import latchkey.cli.Launcher;
import latchkey.config.LabFile;
import latchkey.lab.AuditLog;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Python package, as pip installs it, against a lab. Each test has a job of its own. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PythonClientIT {
  private static final String DEVICE = "west-eos-0";

  @TempDir static Path labDir;
  @TempDir static Path home;
  private static Lab lab;
  private static Iterator<LabFile.Job> jobs;

  private Workstation station;

  @BeforeAll
  static void start() throws Exception {
    lab = Lab.up(labDir, new LabOptions().brief().servers(1));
    jobs = lab.file().jobs().iterator();
    new Workstation(home, lab.file(), jobs.next()).installPythonClient();
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @BeforeEach
  void takeAJob() {
    station = new Workstation(home, lab.file(), jobs.next());
  }

  @Test
  void itsOwnTestsPass() throws Exception {
    assertThat(station.succeed("python -m unittest discover -s \"$CHECKOUT/clients/python/tests\""))
        .containsPattern("Ran [1-9]\\d* tests");
  }

  @Test
  void forkedWorkersAndThreadsShareOneSignIn() throws Exception {
    String output =
        python(
            """
            from multiprocessing import get_context, pool
            def mint(_):
                return client.token(device)
            minted = []
            # The first fork is before any sign-in, and the second has connections to inherit.
            for workers in get_context("fork").Pool, pool.ThreadPool, get_context("fork").Pool:
                with workers(4) as some:
                    minted += some.map(mint, range(8))
            print(len({it.token for it in minted}), "tokens,", len({it.user for it in minted}), "name")
            """);

    assertThat(output).isEqualTo("24 tokens, 1 name\n");
    var audit = new AuditLog(lab.file().servers());
    String job = ":" + station.job().name() + '"';
    audit.await(1, "\"event\":\"sign_in\"", job);
    assertThat(audit.count("\"event\":\"sign_in\"", job)).isOne();
  }

  @Test
  void aRevokedSignInIsReplacedAndALockIsTold() throws Exception {
    String mint = "print(client.token(device).user)";
    String first = python(mint);

    mark("revoke");
    assertThat(python(mint)).startsWith(station.job().name() + "+").isNotEqualTo(first);

    mark("lock");
    assertThat(python(refusalOf("client.token(device)"))).isEqualTo("locked\n");
  }

  @Test
  void aJobsLogoutEndsWhatThisClientAndTheCommandMintedFrom() throws Exception {
    String latchkey = Launcher.inShell(home);
    String withNoKey = "env -u LATCHKEY_KEY " + latchkey;
    station.succeed(latchkey + " login && " + latchkey + " token " + DEVICE);
    assertThat(station.run("LATCHKEY_KEY= " + latchkey + " token " + DEVICE).output())
        .contains("is blank");
    assertThat(station.run(withNoKey + " logout").output())
        .contains("Not signed out", "Give that key");
    Sshd.script(home.resolve("log-out"), latchkey + " logout");

    String output =
        python(
            """
            import subprocess, time
            before = client.token(device).user
            subprocess.run("log-out", check=True)
            time.sleep(2)
            print("a new sign-in:", client.token(device).user != before)
            """);

    assertThat(output).contains("Signed out.", "a new sign-in: True");
  }

  @Test
  void aJobsLogoutEndsThemThoughItHasNoHome() throws Exception {
    String latchkey = Launcher.inShell(home);
    String homeless = "export LATCHKEY_HOME=/dev/null/home TMPDIR=$HOME; ";
    station.succeed(homeless + latchkey + " token " + DEVICE);
    station.succeed(
        homeless
            + "python -c \"import latchkey; latchkey.Client().token('%s')\"".formatted(DEVICE));
    assertThat(station.succeed("ls latchkey-sign-ins-*")).contains(".plain", ".sealed");

    assertThat(station.succeed(homeless + latchkey + " logout")).contains("Signed out.");

    assertThat(station.succeed("ls latchkey-sign-ins-*").lines())
        .hasSize(2)
        .allMatch(note -> note.endsWith(".logged-out"));
  }

  @Test
  void aJobsLogoutEndsWhatItMintedWithTheLabsOption() throws Exception {
    String latchkey = Launcher.inShell(home);
    station.succeed(latchkey + " token " + DEVICE + " --lab " + labDir);

    assertThat(station.succeed(latchkey + " logout")).contains("Signed out.");
  }

  @Test
  void refusalsHaveTheCodesOfTheApi() throws Exception {
    assertThat(python(refusalOf("client.token('nowhere')"))).isEqualTo("no_role\n");
    assertThat(python(refusalOf("latchkey.Client(key='wrong').token(device)")))
        .isEqualTo("bad_credentials\n");
  }

  @Test
  void itUsesTheSignInThatTheCommandSaved() throws Exception {
    station.succeed(
        "echo $LATCHKEY_KEY | " + Launcher.inShell(home) + " login --key-file /dev/stdin");

    assertThat(
            station.succeed(
                """
                unset LATCHKEY_SERVERS LATCHKEY_CA LATCHKEY_KEY
                python -c 'import latchkey; print(latchkey.Client().token("west-ios-0").user)'
                """))
        .isEqualTo(station.job().name() + "\n");
  }

  @Test
  void netmikoMintsForALoginAFileCopyAndAReconnect() throws Exception {
    try (var router = new Router(home, lab.file(), DEVICE, "west")) {
      Files.writeString(home.resolve("image"), "new software");

      String output =
          netmiko(
              router,
              """
              from netmiko import SCPConn, redispatch
              redispatch(router, "cisco_xe")
              copy = SCPConn(router)
              copy.scp_transfer_file("image", "flash:image")
              copy.close()
              router.disconnect()
              router.establish_connection()
              router.session_preparation()
              """);

      assertThat(output).contains("Version 15.9");
      assertThat(router.events("stored")).containsExactly("flash:image new software");
      assertThat(router.events("refused")).isEmpty();
      assertThat(router.events("login"))
          .hasSize(3)
          .doesNotHaveDuplicates()
          .allMatch(it -> it.startsWith(station.job().name() + "+"));
    }
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aRegionThatIsOnlyCutOffGetsNoStandIn() throws Exception {
    lab.cut("west");

    assertThat(
            python(
                """
                west_last = os.environ["LATCHKEY_SERVERS"].split(",")[::-1]
                print(latchkey.Client(west_last).token(device).stand_in)
                """))
        .isEqualTo("None\n");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void withItsRegionDeadADeviceIsReachedThroughAStandIn() throws Exception {
    LabFile.Region west = lab.file().region("west");
    var all = new ArrayList<>(List.of(west.directory().id(), west.servers().getFirst().id()));
    west.stores().forEach(member -> all.add(member.id()));
    lab.kill(all, false);

    try (var router = new Router(home, lab.file(), DEVICE, "east")) {
      assertThat(netmiko(router, "print(client.token(device).stand_in, 'stands in')"))
          .containsPattern("(central|east) stands in")
          .contains("Version 15.9");
    }
  }

  private void mark(String kind) throws Exception {
    assertThat(Launcher.run(labDir, kind, station.job().name(), "--lab", labDir).status()).isZero();
  }

  private static String refusalOf(String call) {
    return "try: %s\nexcept latchkey.Refused as refusal: print(refusal.code)".formatted(call);
  }

  /** Logs in, takes these steps, and shows the version. */
  private String netmiko(Router router, String steps) throws Exception {
    return python(
        """
        from latchkey.netmiko import connect
        router = connect(device, "cisco_ios", client=client, host="127.0.0.1", port=%d)
        %s
        print(router.send_command("show version"))
        router.disconnect()
        """
            .formatted(router.port(), steps));
  }

  private String python(String steps) throws Exception {
    Files.writeString(
        home.resolve("job.py"),
        "import os, latchkey\nclient, device = latchkey.Client(), '%s'\n%s"
            .formatted(DEVICE, steps));
    return station.succeed("python job.py");
  }
}
