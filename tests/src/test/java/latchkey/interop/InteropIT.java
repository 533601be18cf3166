package latchkey.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import latchkey.api.ChangesRequest;
import latchkey.api.DeviceSpec;
import latchkey.api.LoginsQuery;
import latchkey.api.Outcome;
import latchkey.api.SignInRequest;
import latchkey.api.TokenReply;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.client.ProblemException;
import latchkey.config.Endpoint;
import latchkey.config.LabFile;
import latchkey.lab.AuditLog;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import latchkey.model.Refusal;
import latchkey.runtime.Patience;
import latchkey.tacacs.Arguments;
import latchkey.tacacs.AuthorizationReply;
import latchkey.tacacs.AuthorizationRequest;
import latchkey.tacacs.Caller;
import latchkey.tacacs.Header;
import latchkey.tacacs.Packet;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that others wrote, against a lab of real processes. */
class InteropIT {
  private static final String SCRIPTS = "tests/src/test/resources/interop/";
  private static final String REGION = "west";

  /** The Perl client cannot choose its source address, so the lab gets a device at its default. */
  private static final DeviceSpec LOCALHOST =
      DeviceSpec.of("localhost", "127.0.0.1", "ios", REGION, List.of(), "a secret for Perl");

  private static Lab lab;
  private static HttpsTransport transport;
  private static Client client;
  private static LabFile.Server server;
  private static String user;
  private static String credential;

  @BeforeAll
  static void startLab(@TempDir Path dir) throws IOException {
    lab = Lab.up(dir, new LabOptions().servers(1));
    server = lab.file().region(REGION).servers().getFirst();
    transport = new HttpsTransport(Path.of(lab.file().ca()), 1);
    client = new Client(transport, List.of(URI.create(server.api())));
    put(LOCALHOST);
    LabFile.Job operator =
        lab.file().jobs().stream()
            .filter(job -> job.role().equals("operator"))
            .findFirst()
            .orElseThrow();
    user = operator.name();
    credential = signIn(operator.key());
  }

  @AfterAll
  static void stopLab() {
    try (var _ = lab;
        var _ = transport) {
      // Closes whichever of them started.
    }
  }

  @Test
  void scapyLogsInRunsCommandsAndLogsOut() throws Exception {
    Tool.SCAPY.require();
    LabFile.Device ios = device("ios");
    TokenReply minted = client.mint(credential, ios.name()).join();
    String token = minted.token();

    assertThat(scapy(ios, "tty1", "authorize", "service=shell", "cmd=show")).isEqualTo("fail");
    assertThat(scapy(ios, "tty1", "ascii", token)).isEqualTo("pass");
    assertThat(scapy(ios, "tty2", "ascii", token)).isEqualTo("fail");
    assertThat(scapy(ios, "tty1", "authorize", "service=shell", "cmd*"))
        .isEqualTo("pass add priv-lvl=15 timeout=480");
    assertThat(scapy(ios, "tty1", "authorize", "service=shell", "cmd*", "autocmd=reload"))
        .isEqualTo("pass repl service=shell cmd* priv-lvl=15 timeout=480");
    assertThat(scapy(ios, "tty1", "start", "task_id=1", "service=shell")).isEqualTo("success");
    assertThat(scapy(ios, "tty1", "authorize", "service=shell", "cmd=reload", "cmd-arg=<cr>"))
        .isEqualTo("fail");

    // A command's record is a STOP too, and must not take the login off the listing.
    assertThat(scapy(ios, "tty1", "stop", "task_id=1", "service=shell", "cmd=echo " + token))
        .isEqualTo("success");
    assertThat(audit()).contains("echo [token]").doesNotContain(token);
    assertThat(scapy(ios, "tty1", "authorize", "service=shell", "cmd=show", "cmd-arg=version"))
        .isEqualTo("pass add");
    assertThat(isListed(minted)).isTrue();

    assertThat(scapy(ios, "tty1", "stop", "task_id=1", "service=shell")).isEqualTo("success");
    Patience.await(TestFleet.PATIENCE, () -> !isListed(minted), () -> "it is still listed");
    assertThat(scapy(ios, "tty1", "authorize", "service=shell", "cmd=show"))
        .as("a further session")
        .isEqualTo("pass add");
  }

  private static boolean isListed(TokenReply token) {
    var query = new LoginsQuery(user, null, false, 0);
    return client
        .logins(signIn(lab.file().adminKey()), query, null, LoginsQuery.MAX_LIMIT)
        .join()
        .logins()
        .stream()
        .anyMatch(login -> login.token().equals(token.id()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          iosxr; ascii; service=shell cmd*;              priv-lvl=15
          eos;   ascii; service=shell cmd*;              priv-lvl=15
          nxos;  pap;   service=shell cmd= shell:roles*; shell:roles*network-admin
          linux; pap;   service=shell protocol=ssh;      priv-lvl=15
          junos; ascii; service=junos-exec;              local-user-name=operator deny-commands=(^|\\| *)((reload|erase)( .*)?) *(\\||$)|^(junoscript|netconf|xml-mode)( |$)
          """)
  void scapyGetsEachPlatformsExecReply(String platform, String method, String exec, String reply)
      throws Exception {
    Tool.SCAPY.require();
    LabFile.Device device = device(platform);
    assertThat(scapy(device, "0", method, mint(device.name()))).isEqualTo("pass");
    assertThat(scapy(device, "0", "authorize", exec.split(" "))).isEqualTo("pass add " + reply);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ascii", "pap"})
  void perlLogsInOnceWithAToken(String method) throws Exception {
    Tool.PERL.require();
    String token = mint(LOCALHOST.name());
    var login =
        List.of(
            SCRIPTS + "perl_client.pl", server.tacacs(), LOCALHOST.secret(), user, token, method);
    assertThat(Tool.PERL.run("", login)).isEqualTo("pass");
    // Its session id comes from the clock's second. Any sooner, this would be a resend.
    Thread.sleep(Duration.ofMillis(1100));
    assertThat(Tool.PERL.run("", login)).isEqualTo("fail");
  }

  @Test
  void aHeldConnectionFollowsItsDevicesNewSecret() throws Exception {
    var request =
        new AuthorizationRequest(new Caller(user, "tty1", ""), Arguments.of("service=shell"));
    var target = Endpoint.parse(server.tacacs()).resolve();
    InetAddress source = InetAddress.ofLiteral("127.250.0.1");
    try (var held = new Socket()) {
      for (String secret : List.of("the first of its secrets", "the second of its secrets")) {
        put(DeviceSpec.of("held", source.getHostAddress(), "ios", REGION, List.of(), secret));
        if (!held.isConnected()) {
          held.bind(new InetSocketAddress(source, 0));
          held.connect(target);
        }
        byte[] key = secret.getBytes(UTF_8);
        held.getOutputStream()
            .write(Packet.seal(Header.opening(request, 1, true), request, key).toBytes());
        var bytes = ByteBuffer.allocate(Packet.MAX_BYTES);
        Packet reply = Packet.read(bytes.limit(held.getInputStream().read(bytes.array())));
        assertThat(reply.open(key)).isEqualTo(AuthorizationReply.fail(Refusal.NO_LOGIN.message()));
      }
    }
  }

  @Test
  void radclientLogsInOnceAndAccounts() throws Exception {
    Tool.RADCLIENT.require();
    String login = radiusLogin(mint(device("ios").name())) + ",Proxy-State=0xbeef";

    assertThat(radclient(device("ios"), "auth", login))
        .containsSubsequence(
            "Received Access-Accept",
            "Message-Authenticator",
            "Session-Timeout",
            "shell:priv-lvl=15",
            "Proxy-State = 0xbeef");
    assertThat(radclient(device("ios"), "auth", login))
        .containsSubsequence("Received Access-Reject", "used already");
    String pasted = mint(device("ios").name());
    String stop =
        "Acct-Status-Type=Stop,Acct-Session-Id=from-radclient,Acct-Input-Octets=77,Cisco-AVPair="
            + pasted;
    assertThat(radclient(device("ios"), "acct", stop)).contains("Received Accounting-Response");
    assertThat(audit())
        .contains("from-radclient", "Acct-Input-Octets=77", "Vendor-9.1=\\\"[token]\\\"")
        .doesNotContain(pasted);
  }

  @ParameterizedTest
  @CsvSource({
    "nxos,  Cisco-AVPair = \"shell:roles*network-admin\"",
    "eos,   Arista-AVPair = \"shell:priv-lvl=15\"",
    "junos, Juniper-Deny-Commands = \"(^|\\\\| *)((reload|erase)( .*)?) *(\\\\||$)|^(junoscript|netconf|xml-mode)( |$)\"",
    "linux, Management-Privilege-Level = 15"
  })
  void radclientReadsEachPlatformsAttributes(String platform, String attribute) throws Exception {
    Tool.RADCLIENT.require();
    assertThat(radclient(device(platform), "auth", radiusLogin(mint(device(platform).name()))))
        .contains(attribute);
  }

  @Test
  void withNoStoreALoginIsLeftUndecidedAndACommandIsDenied() throws Exception {
    Tool.SCAPY.require();
    Tool.RADCLIENT.require();
    LabFile.Device ios = device("ios");
    String token = mint(ios.name());
    var stores = lab.file().region(REGION).stores().stream().map(LabFile.Member::id).toList();
    lab.pause(stores);
    try {
      assertThat(scapy(ios, "tty3", "pap", token)).isEqualTo("error");
      assertThat(radclient(ios, "auth", radiusLogin(token)))
          .contains("No reply")
          .doesNotContain("Received");
      assertThat(scapy(ios, "tty3", "authorize", "service=shell", "cmd=show")).isEqualTo("fail");
      assertThat(scapy(ios, "tty3", "stop", "task_id=1", "service=shell")).isEqualTo("error");
    } finally {
      lab.resume(stores);
      lab.awaitServing(List.of(server.id()), Duration.ofMinutes(1));
    }
  }

  @Test
  void chapIsRejectedAndAuditedWithoutANameThatMayBeAPassword() throws Exception {
    Tool.RADCLIENT.require();
    String login = "User-Name=typed-too-soon,CHAP-Password=x,Message-Authenticator=0x00";

    assertThat(radclient(device("ios"), "auth", login)).contains("Received Access-Reject");

    radclient(device("ios"), "acct", "Acct-Status-Type=Start,Acct-Session-Id=syncs-the-log");
    assertThat(audit()).contains("Only PAP").doesNotContain("typed-too-soon");
  }

  @Test
  void radclientSeesThatTheServerIsUp() throws Exception {
    Tool.RADCLIENT.require();
    assertThat(radclient(device("ios"), "status", "Message-Authenticator=0x00"))
        .contains("Received Access-Accept");
  }

  @Test
  @Timeout(120)
  void devicesBehindHaproxyAreToldApartByItsProxyHeader(@TempDir Path dir) throws Exception {
    Tool.SCAPY.require();
    Tool.HAPROXY.require();
    LabFile.Device ios = device("ios");
    LabFile.Device eos = device("eos");
    String token = mint(ios.name());
    try (var haproxy = new Haproxy(dir, server.tacacs())) {
      String front = haproxy.address();
      assertThat(scapyAt(front, eos, "tty4", "pap", token)).isEqualTo("fail");
      assertThat(scapyAt(front, ios, "tty4", "ascii", token)).isEqualTo("pass");
      assertThat(scapyAt(front, ios, "tty5", "ascii", token)).isEqualTo("fail");

      String[] show = {"service=shell", "cmd=show"};
      assertThat(scapyAt(front, ios, "tty4", "authorize", show)).isEqualTo("pass add");
      assertThat(scapyAt(front, eos, "tty4", "authorize", show)).isEqualTo("fail");
      assertThat(scapy(ios, "tty4", "authorize", show)).isEqualTo("pass add");
    }
    assertThat(lab.log(server.id())).content().as("after health checks").doesNotContain("PROXY");
  }

  @ParameterizedTest
  @CsvSource({"ios, service=shell cmd*, priv-lvl=15", "junos, service=junos-exec, deny-commands"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void tsharkDecodesEveryKindOfReply(String platform, String exec, String grant) throws Exception {
    Tool.SCAPY.require();
    Tool.RADCLIENT.require();
    Tool.TSHARK.require();
    LabFile.Device device = device(platform);
    String token = mint(device.name());
    String login = radiusLogin(mint(device.name()));
    try (var capture = new Capture(server, device)) {
      scapy(device, "tty6", "ascii", token);
      assertThat(capture.nextReply()).contains("Status: Send Username");
      assertThat(capture.nextReply()).contains("Status: Send Password");
      assertThat(capture.nextReply()).contains("Status: Authentication Passed");
      scapy(device, "tty7", "pap", token);
      assertThat(capture.nextReply()).contains("Status: Authentication Failed", "used already");
      scapy(device, "tty6", "authorize", exec.split(" "));
      assertThat(capture.nextReply()).contains("PASS_ADD", grant);
      scapy(device, "tty6", "authorize", "service=shell", "cmd=reload");
      assertThat(capture.nextReply()).contains("Status: FAIL");
      scapy(device, "tty6", "stop", "task_id=6", "service=shell");
      assertThat(capture.nextReply()).contains("Status: Success");

      String authentic = "[correct]";
      radclient(device, "auth", login);
      assertThat(capture.nextReply()).contains("Access-Accept", "Vendor-Specific", authentic);
      radclient(device, "auth", login);
      assertThat(capture.nextReply()).contains("Access-Reject", "used already", authentic);
      radclient(device, "acct", "Acct-Status-Type=Stop,Acct-Session-Id=for-tshark");
      assertThat(capture.nextReply()).contains("Accounting-Response", authentic);
    }
  }

  @Test
  void aCodeFromOathtoolSignsInOnce() throws Exception {
    Tool.OATHTOOL.require();
    LabFile.Engineer engineer = lab.file().engineers().getFirst();
    String code = Tool.OATHTOOL.run("", List.of("--totp", "--base32", engineer.totpSecret()));

    assertThat(signIn(engineer, code)).isNotEmpty();
    assertThatThrownBy(() -> signIn(engineer, code))
        .cause()
        .isInstanceOfSatisfying(
            ProblemException.class,
            refused -> assertThat(refused.problem().status()).isEqualTo(401));
  }

  private static String scapy(LabFile.Device device, String port, String verb, String... words)
      throws IOException {
    return scapyAt(server.tacacs(), device, port, verb, words);
  }

  private static String scapyAt(
      String address, LabFile.Device device, String port, String verb, String... words)
      throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(
                SCRIPTS + "scapy_client.py",
                address,
                device.address(),
                device.secret(),
                user,
                port,
                verb));
    arguments.addAll(List.of(words));
    return Tool.SCAPY.run("", arguments);
  }

  private static String radiusLogin(String token) {
    return "User-Name=" + user + ",NAS-Port=7,Message-Authenticator=0x00,User-Password=" + token;
  }

  private static String radclient(LabFile.Device device, String verb, String attributes)
      throws IOException {
    return Tool.RADCLIENT.run(
        attributes + ",Packet-Src-IP-Address=" + device.address() + "\n",
        List.of("-x", "-r1", "-t4", server.radius(), verb, device.secret()));
  }

  private static LabFile.Device device(String platform) {
    return lab.file().devices().stream()
        .filter(device -> device.region().equals(REGION) && device.platform().equals(platform))
        .findFirst()
        .orElseThrow();
  }

  private static void put(DeviceSpec device) {
    var change =
        ChangesRequest.upserting(
            Client.newRequestId(), List.of(), List.of(device), List.of(), List.of());
    assertThat(client.apply(signIn(lab.file().adminKey()), change).join().outcome())
        .isEqualTo(Outcome.SAVED);
  }

  private static String signIn(String key) {
    return TestFleet.signIn(client, key);
  }

  private static String signIn(LabFile.Engineer engineer, String code) {
    var request =
        SignInRequest.withCode(engineer.name(), engineer.password(), code, Client.newRequestId());
    return client.signIn(request).join().credential();
  }

  private static String mint(String device) {
    return client.mint(credential, device).join().token();
  }

  private static String audit() {
    return AuditLog.of(server).text();
  }
}
