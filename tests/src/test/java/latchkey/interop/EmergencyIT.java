package latchkey.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static latchkey.lab.demo.TestFleet.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.api.EmergencyCalls.ChallengeReply;
import latchkey.api.EmergencyCalls.SignatureRequest;
import latchkey.api.Json;
import latchkey.api.SignInRequest;
import latchkey.api.TokenReply;
import latchkey.cli.Launcher;
import latchkey.client.Client;
import latchkey.client.EmergencyClient;
import latchkey.client.HttpsTransport;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.SoftSshKey;
import latchkey.lab.demo.Answer;
import latchkey.lab.demo.Terminal;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One night of an on-call engineer's, with OpenSSH's own agent, signer and client. */
class EmergencyIT {
  private static final String ON_CALL = "engineer-0";
  private static final String SECOND = "engineer-1";
  private static final String LOCKED = "engineer-2";
  private static final String REPAIR = "configure terminal";
  private static final String SIGN_IN = "latchkey login %s --emergency --ssh-key key.pub";
  private static final SoftSshKey SOFT_KEY = new SoftSshKey("a test");

  @TempDir Path dir;
  @TempDir Path home;
  private Lab lab;
  private Workstation station;
  private HttpsTransport transport;

  @Test
  void anEngineerWithNoSignInRepairsARegionThatIsCutOffAndHasLostItsPower() throws Exception {
    Tool.RADCLIENT.require();
    Process agent =
        new ProcessBuilder("ssh-agent", "-D", "-a", home.resolve("agent").toString()).start();
    try (Lab started =
            Lab.up(dir, new LabOptions().brief().servers(2, 1, 1).set("staleness_ceiling", "90s"));
        var https = new HttpsTransport(Path.of(started.file().ca()), 1);
        var router = new Router(dir, started.file(), "west-ios-0", "west")) {
      lab = started;
      transport = https;
      prepare(router);
      assertThat(asEngineer(1, signIn(ON_CALL))).contains("west is current", "sign in as usual");
      assertThat(wordOf(at(0).challenge(ON_CALL))).isEqualTo("no (not_cut)");

      lab.cut("west");
      lab.cut("east");
      awaitState("cut");
      SignatureRequest used = aSignatureWorksOnceAndOnlyAtItsServer();
      SignatureRequest unused = signed(at(0));
      loseThePowerInTheWest("cut");
      assertThat(wordOf(at(0).signIn(used))).isEqualTo("no (bad_credentials)");
      assertThat(wordOf(at(0).signIn(unused))).isEqualTo("no (bad_credentials)");

      assertThat(asEngineer(1, "echo wrong | " + SIGN_IN.formatted(ON_CALL)))
          .contains("The user, key or password is wrong");
      assertThat(asEngineer(0, signIn(ON_CALL))).contains("Signed in to west", "give --region");
      // Like a real one, this router closes the connection with no exit status.
      assertThat(asEngineer(255, "echo exit | latchkey ssh -tt -F ssh_config west-ios-0"))
          .contains("router#exit");
      assertThat(router.events("login")).singleElement().asString().startsWith(ON_CALL + "+");

      Terminal shell = onlyEmergencyGrantsCountOnEachPlatform();
      assertThat(asEngineer(1, "latchkey token east-ios-0")).contains("only in the region");
      assertThat(asEngineer(1, "latchkey lock --here job-0")).contains("only gets tokens");
      assertThat(admin("lock", "--here", LOCKED, "--region", "west")).contains("Locked in west");
      assertThat(asEngineer(0, "latchkey status")).contains("west", "cut", "local locks: 1");
      assertThat(asEngineer(0, "latchkey whoami"))
          .contains("extend", "only in an emergency")
          .doesNotContain("revoke");
      assertThat(asEngineer(1, signIn(LOCKED))).contains("locked");

      twoPeopleExtendItPastTheCeiling(shell);

      lab.heal("west");
      lab.heal("east");
      awaitState("current");
      assertThat(shell.run(server(0), REPAIR).word()).isEqualTo("no (not_cut)");
      assertThat(asEngineer(1, "latchkey token west-ios-0")).contains("ends at the heal");
      assertThat(admin("audit", "--event", "emergency_sign_in", "--user", ON_CALL))
          .contains("bad_credentials", "SHA256:", "sign-in:");
      assertThat(admin("audit", "--event", "extend")).contains("waiting", "extended", "fibre cut");
      assertThat(admin("audit", "--event", "extension_ended")).contains("healed");
      assertThat(asEngineer(0, "latchkey logout")).contains("Signed out");
    } finally {
      agent.destroy();
    }
  }

  /** The private key is then only in the agent. */
  private void prepare(Router router) throws Exception {
    station = new Workstation(home, lab.file(), lab.file().jobs().getFirst());
    station.trust(router.knownHostsLine());
    Sshd.script(home.resolve("latchkey"), "exec " + Launcher.inShell(home) + " \"$@\"");
    Files.writeString(
        home.resolve("ssh_config"),
        "HostName 127.0.0.1\nPort %d\nUserKnownHostsFile %s/.ssh/known_hosts\n"
            .formatted(router.port(), home));
    asEngineer(0, "ssh-keygen -q -t ed25519 -N '' -f key && ssh-add key && rm key");
    // The engineers' ordinary role may show everything, and their emergency one may not.
    String estate =
        """
      principals:
        - {name: engineer-0, kind: engineer, groups: [read-only, on-call], admin_rights: [extend, revoke], emergency_keys: ['%1$s']}
        - {name: engineer-1, kind: engineer, groups: [read-only, on-call], admin_rights: [extend], emergency_keys: ['%1$s', '%2$s']}
        - {name: engineer-2, kind: engineer, groups: [on-call], emergency_keys: ['%1$s']}
      roles:
        - {name: repair, privilege: 15, rules: [{permit: 'configure terminal|show version|exit'}]}
      grants:
        - {name: night, principal_groups: [on-call], device_groups: ['*'], role: repair, emergency: true}
      """
            .formatted(Files.readString(home.resolve("key.pub")).strip(), SOFT_KEY.line());
    admin("apply", Files.writeString(dir.resolve("on-call.yaml"), estate).toString());
    admin("status", "--wait", "60");
    assertThat(admin("policy", "explain", "--emergency", ON_CALL, "west-ios-0", REPAIR))
        .contains("night");
    assertThat(admin("access", ON_CALL)).contains("night (emergency)");
  }

  private SignatureRequest aSignatureWorksOnceAndOnlyAtItsServer() {
    SignatureRequest request = signed(at(0));
    assertThat(wordOf(at(1).signIn(request))).isEqualTo("no (bad_credentials)");
    assertThat(wordOf(at(0).signIn(request))).isEqualTo("yes");
    assertThat(wordOf(at(0).signIn(request))).isEqualTo("no (bad_credentials)");
    return request;
  }

  private void loseThePowerInTheWest(String thenState) {
    LabFile.Region west = lab.file().region("west");
    var all = new ArrayList<>(List.of(west.directory().id()));
    west.stores().forEach(it -> all.add(it.id()));
    west.servers().forEach(it -> all.add(it.id()));
    lab.kill(all, true);
    lab.start(all);
    awaitState(thenState);
  }

  /** Gives a shell that is still open. */
  private Terminal onlyEmergencyGrantsCountOnEachPlatform() throws Exception {
    Terminal shell = null;
    for (String name : List.of("west-nxos-0", "west-eos-0", "west-ios-1")) {
      TokenReply token = mint(name);
      shell = new Terminal(device(name), token.user(), "tty1");
      assertThat(shell.logIn(server(0), token.token()).word()).isEqualTo("yes");
      assertThat(shell.run(server(1), REPAIR).word()).isEqualTo("yes");
      assertThat(shell.run(server(1), "show clock").word()).isEqualTo("no (rule)");
    }
    LabFile.Device host = device("west-linux-0");
    assertThat(
            Tool.RADCLIENT.run(
                "User-Name=%s,User-Password=%s,Message-Authenticator=0x00,Packet-Src-IP-Address=%s"
                    .formatted(ON_CALL, mint(host.name()).token(), host.address()),
                List.of("-x", server(0).radius(), "auth", host.secret())))
        .contains("Access-Accept", "Management-Privilege-Level = 15");
    return shell;
  }

  private void twoPeopleExtendItPastTheCeiling(Terminal shell) throws Exception {
    awaitState("stale");
    String extend = "latchkey extend --here --for 10m --reason 'fibre cut'";
    assertThat(shell.run(server(0), REPAIR).word()).isEqualTo("no (stale)");
    assertThat(asEngineer(0, extend + " && " + extend)).doesNotContain("Extended");
    assertThat(asEngineer(1, "latchkey token west-ios-0")).contains("cut off for too long");

    assertThat(asEngineer(0, signIn(SECOND) + " && " + extend))
        .contains("Extended by engineer-0 and engineer-1");
    loseThePowerInTheWest("stale");

    assertThat(shell.run(server(1), REPAIR).word()).isEqualTo("yes");
    TokenReply token = mint("west-ios-1");
    var later = new Terminal(device("west-ios-1"), token.user(), "tty2");
    assertThat(later.logIn(server(0), token.token()).word()).isEqualTo("yes");
    assertThat(later.run(server(0), REPAIR).word()).isEqualTo("yes");
    var client = new Client(transport, List.of(at(0).server()));
    assertThat(wordOf(client.signIn(SignInRequest.withKey(station.job().key()))))
        .isEqualTo("no (stale)");
    assertThat(station.succeed("curl -s --cacert $LATCHKEY_CA " + server(0).api() + "/metrics"))
        .containsPattern("latchkey_extension_left_seconds\\{region=\"west\"} [45]\\d\\d");
  }

  private TokenReply mint(String device) throws Exception {
    String json = asEngineer(0, "latchkey token --json " + device + " 2>/dev/null");
    return Json.readReply(json.getBytes(UTF_8), TokenReply.class);
  }

  private SignatureRequest signed(EmergencyClient server) {
    ChallengeReply drawn = server.challenge(SECOND).join();
    String signature = SOFT_KEY.sign(drawn.namespace(), drawn.challenge());
    return new SignatureRequest(SECOND, drawn.challenge(), signature, passwordOf(SECOND));
  }

  private String signIn(String user) {
    return "echo '" + passwordOf(user) + "' | " + SIGN_IN.formatted(user);
  }

  private String passwordOf(String user) {
    return lab.file().engineers().stream()
        .filter(it -> it.name().equals(user))
        .findAny()
        .orElseThrow()
        .password();
  }

  /** With the servers of all three regions, and no job's key. */
  private String asEngineer(int status, String line) throws Exception {
    Launcher.Result result =
        station.run("unset LATCHKEY_KEY; export SSH_AUTH_SOCK=$HOME/agent; " + line);
    assertThat(result.status()).as(result.output()).isEqualTo(status);
    return result.output();
  }

  private String admin(String... words) throws IOException, InterruptedException {
    var all = new ArrayList<Object>(List.of(words));
    all.addAll(List.of("--lab", dir));
    Launcher.Result result = Launcher.run(dir, all.toArray());
    assertThat(result.status()).as(result.output()).isZero();
    return result.output();
  }

  private void awaitState(String state) {
    for (LabFile.Server server : lab.file().servers()) {
      var client = new Client(transport, List.of(URI.create(server.api())));
      Patience.await(
          PATIENCE.multipliedBy(2),
          () -> client.status().handle((it, _) -> it != null && it.state().equals(state)).join(),
          () -> server.id() + " is not " + state);
    }
  }

  private LabFile.Device device(String name) {
    return lab.file().devices().stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private LabFile.Server server(int number) {
    return lab.file().region("west").servers().get(number);
  }

  private EmergencyClient at(int number) {
    return new EmergencyClient(transport, URI.create(server(number).api()));
  }

  private static String wordOf(CompletableFuture<?> call) {
    return Answer.to(call, _ -> {}).word();
  }
}
