package latchkey.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import latchkey.api.LocksReply;
import latchkey.api.RecordKind;
import latchkey.api.SubjectKind;
import latchkey.client.Client;
import latchkey.config.Endpoint;
import latchkey.config.LabFile;
import latchkey.lab.AuditLog;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import latchkey.link.Pem;
import latchkey.model.credentials.Totp;
import latchkey.server.api.http.Trust;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The JDK's own HTTP client against a lab. Every reply is checked against the OpenAPI file. */
class ApiIT {
  private static final JsonMapper JSON = new JsonMapper();

  @TempDir static Path dir;
  private static Lab lab;
  private static HttpClient http;
  private static String admin;

  private final Set<String> answered = new HashSet<>();

  @BeforeAll
  static void start() throws Exception {
    lab = Lab.up(dir, new LabOptions().brief().servers(1));
    http =
        HttpClient.newBuilder()
            .sslContext(Trust.only(Pem.readCertificate(Path.of(lab.file().ca()))))
            .build();
    admin = new ApiIT().signIn(lab.file().adminKey());
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @Test
  void everyDocumentedPathAnswersAsDocumented() throws Exception {
    String job = signIn(lab.file().jobs().get(0).key());
    assertThat(
            call(200, "/v1/tokens", job, "{'device': '" + device() + "'}").get("user").asString())
        .isEqualTo("job-0");
    JsonNode locked =
        call(
            200,
            "/v1/marks",
            admin,
            marks("lock-1", "{'kind': 'lock', 'principal': 'job-1', 'reason': 'test'}"));
    assertThat(call(200, "/v1/locks?principal=job-1", admin, null).at("/locks/0/index"))
        .isEqualTo(locked.get("index"));
    assertThat(
            call(
                    200,
                    "/v1/changes",
                    admin,
                    "{'request_id': 'c', 'roles': [{'name': 'r', 'privilege': 1, 'rules': []}]}")
                .at("/diff/added")
                .asInt())
        .isEqualTo(1);
    String role =
        "{'request_id': 'gone', 'roles': [{'name': 'gone', 'privilege': 1, 'rules': []}]}";
    String revert =
        "{'request_id': 'back', 'index': %s}"
            .formatted(call(200, "/v1/changes", admin, role).get("index"));
    assertThat(call(200, "/v1/reverts", admin, revert).at("/diff/removed").asInt()).isOne();
    JsonNode resealed = call(200, "/v1/reseals", admin, "{'request_id': 's'}").get("diff");
    assertThat(resealed.get("changed").asInt()).isZero();
    assertThat(resealed.get("unchanged").asInt()).isPositive();
    assertThat(code(403, "/v1/reseals", job, "{'request_id': 's'}")).isEqualTo("not_admin");
    assertThat(call(200, "/v1/cluster", job, null).findValuesAsString("state"))
        .contains("leader", "follower", "current");
    enrol(lab.file().engineers().getLast().name());
    try (var fleet = new TestFleet(lab.file())) {
      fleet.logIn("job-0", fleet.device(device()), "tty1");
    }
    JsonNode line = call(200, "/v1/logins?principal=job-0", admin, null).at("/logins/0/line");
    String owner = signIn(lab.file().jobs().getFirst().key());
    assertThat(call(200, "/v1/own-logins", owner, null).findValuesAsString("user"))
        .containsOnly("job-0");
    assertThat(call(200, "/v1/own-logins", admin, null).get("logins")).isEmpty();
    assertThat(code(400, "/v1/own-logins?principal=job-1", owner, null)).isEqualTo("invalid");
    assertThat(call(200, "/v1/closed-lines", admin, "{'line': " + line + "}")).isEqualTo(line);
    long seen = call(200, "/v1/retired-names", admin, null).get("seen").asLong();
    String close = "{'request_id': 'n', 'subjects': ['principal:job-0'], 'seen': " + seen + "}";
    assertThat(call(200, "/v1/closed-names", admin, close).get("outcome").asString())
        .isEqualTo("saved");
    assertThat(call(200, "/v1/audit?user=job-0", admin, null).get("records")).isNotEmpty();
    String question = "{'user': 'job-0', 'device': '" + device() + "', 'command': 'reload'}";
    assertThat(call(200, "/v1/explanations", admin, question).get("rule").asInt()).isEqualTo(1);
    String here = marks("here", "{'kind': 'lock', 'principal': 'job-1'}");
    assertThat(call(200, "/v1/local-marks", admin, here).get("outcome").asString())
        .isEqualTo("local");
    assertThat(call(200, "/v1/local-locks", admin, null).get("unanswered")).isEmpty();
    call(200, "/v1/upgrades", admin, "{'dry_run': true}");
    String shard =
        "[%1$s, %1$s, %1$s]".formatted("{'address': {'host': '127.0.0.1', 'port': 7400}}");
    String growth = "{'region': 'west', 'shards': [%s]}";
    assertThat(call(200, "/v1/growths", admin, growth.formatted(shard)).get("shards").asInt())
        .isOne();
    call(200, "/v1/drains", admin, "{'region': 'west', 'to': 'west'}");
    call(200, "/v1/homes?region=west", admin, null);
    call(400, "/v1/homes", admin, null);
    call(400, "/v1/drains", admin, "{'region': 'west'}");
    call(400, "/v1/drains", admin, "{'region': 'west', 'to': 'north'}");
    call(400, "/v1/drains", admin, "{'region': 'west', 'to': 'west', 'lost': true}");
    call(409, "/v1/growths", admin, growth.formatted(""));
    for (String bad :
        List.of(
            "[]",
            "null",
            "[null, null, null]",
            "[{}, {}, {}]",
            shard.replace("'host': '127.0.0.1', ", ""),
            shard.replace("}}", "}, 'via': {'east': null}}"),
            shard.replace("7400", "0"),
            shard.replace("127.0.0.1", "a b"))) {
      call(400, "/v1/growths", admin, growth.formatted(bad));
    }
    String upstream =
        """
        {"request_id": "an-upstream", "upstreams": [{"name": "old", "servers": ["127.0.0.1:4949"], "proxy_protocol": true}]}""";
    call(200, "/v1/changes", admin, upstream);
    for (RecordKind kind : RecordKind.values()) {
      assertThat(call(200, "/v1/" + kind.plural(), admin, null).get("records")).isNotEmpty();
    }
    assertThat(call(200, "/v1/locked", admin, null).get("records")).isNotEmpty();
    assertThat(call(200, "/v1/access", job, null).get("records")).isNotEmpty();
    assertThat(call(200, "/v1/whoami", job, null).get("name").asString()).isEqualTo("job-0");
    String pieces =
        "/v1/backup-pieces?backup=" + call(200, "/v1/backups", admin, "{}").get("id").asString();
    assertThat(call(200, pieces + "&piece=0", admin, null).get("bytes").asString()).isNotEmpty();
    assertThat(code(400, pieces, admin, null)).isEqualTo("invalid");
    // This lab has no provider. IdentityIT signs in at one.
    String attempt = "{'redirect_uri': 'http://127.0.0.1:1/callback'}";
    assertThat(code(503, "/v1/sso/attempts", null, attempt)).isEqualTo("no_sso");
    assertThat(code(503, "/v1/sso/proofs", null, "{'attempt': 'a', 'response': 'b'}"))
        .isEqualTo("no_sso");
    // Nor is it cut. EmergencyIT signs in by key.
    assertThat(code(401, "/v1/emergency/challenges", null, "{'user': 'a'}")).isEqualTo("not_cut");
    assertThat(code(400, "/v1/emergency/sign-ins", null, "{'user': 'a'}")).isEqualTo("invalid");
    String extension = "{'request_id': 'e', 'duration': '1h', 'reason': 'r'}";
    assertThat(code(403, "/v1/emergency/extensions", admin, extension)).isEqualTo("not_admin");
    String people = "{'name': 'people', 'kind': 'job', 'admin_rights': ['sync']}";
    call(200, "/v1/changes", admin, "{'request_id': 'p', 'principals': [" + people + "]}");
    call(200, "/v1/syncs", admin, "{'request_id': 'y', 'job': 'people', 'people': []}");
    requestARole(owner);
    for (String path : List.of("/v1/status", "/healthz", "/readyz", "/metrics")) {
      call(200, path, null, null);
    }
    assertThat(answered).containsExactlyInAnyOrderElementsOf(OpenApi.paths());
  }

  @Test
  void theJavaClientListsLocks() throws Exception {
    JsonNode locked =
        call(200, "/v1/marks", admin, marks("lock-3", "{'kind': 'lock', 'principal': 'job-5'}"));
    try (var fleet = new TestFleet(lab.file())) {
      Client client = fleet.client(fleet.device(device()));
      assertThat(client.locks(admin, SubjectKind.PRINCIPAL, "job-5").join().locks())
          .containsExactly(new LocksReply.Lock(locked.get("index").asLong(), "operator"));
    }
  }

  @Test
  void loginsAndExplanationsAreForAdminsWithWellFormedRequests() throws Exception {
    String job = signIn(lab.file().jobs().get(0).key());
    assertThat(code(403, "/v1/logins", job, null)).isEqualTo("not_admin");
    for (String path : List.of("/v1/closed-lines", "/v1/explanations")) {
      assertThat(code(403, path, job, "{}")).isEqualTo("not_admin");
      assertThat(code(400, path, admin, "{}")).isEqualTo("invalid");
    }
    for (String query :
        List.of("limit=0", "limit=1001", "after=99.1", "after=x", "user=a", "unstoppable=1")) {
      assertThat(code(400, "/v1/logins?" + query, admin, null)).isEqualTo("invalid");
    }
  }

  @Test
  void badInputGetsAProblemWithAStableCode() throws Exception {
    for (String body :
        List.of(
            "",
            "null",
            "[]",
            "{",
            "{'device': 7}",
            "{'device': 'a', 'device': 'b'}",
            "{'devise': 'a'}",
            "{} {}",
            "{}")) {
      for (String path : List.of("/v1/sign-ins", "/v1/tokens", "/v1/marks", "/v1/changes")) {
        assertThat(code(400, path, admin, body)).isEqualTo("invalid");
      }
    }
    for (String mark :
        List.of(
            "",
            "null",
            "{}",
            "{'kind': 'revoke'}",
            "{'kind': 'ban', 'principal': 'job-1'}",
            "{'kind': 'revoke', 'principal': 'job-1', 'device': 'a'}",
            "{'kind': 'revoke', 'token': 'nonsense'}")) {
      assertThat(code(400, "/v1/marks", admin, marks("bad", mark))).isEqualTo("invalid");
    }
    assertThat(
            code(
                404,
                "/v1/marks",
                admin,
                marks("nobody", "{'kind': 'revoke', 'principal': 'nobody'}")))
        .isEqualTo("unknown_subject");
    assertThat(code(400, "/v1/locks", admin, null)).isEqualTo("invalid");
    assertThat(code(401, "/v1/sign-ins", null, "{'key': 'wrong'}")).isEqualTo("bad_credentials");
    assertThat(code(401, "/v1/tokens", null, "{'device': 'a'}")).isEqualTo("credential_required");
    assertThat(code(401, "/v1/tokens", "forged", "{'device': 'a'}")).isEqualTo("bad_sign_in");
    assertThat(code(401, "/v1/cluster", "forged", null)).isEqualTo("bad_sign_in");
  }

  @Test
  void onlyAnAdminMayChangeAnythingOrSendALargeBody() throws Exception {
    String job = signIn(lab.file().jobs().get(2).key());
    String revoke = "{'kind': 'revoke', 'token': 'token:0000000000000001:job-3:r1'}";
    String many = String.join(",", Collections.nCopies(5000, revoke));

    assertThat(code(403, "/v1/marks", job, marks("a", revoke))).isEqualTo("not_admin");
    assertThat(code(403, "/v1/marks", job, marks("b", many))).isEqualTo("not_admin");
    assertThat(code(403, "/v1/changes", job, "{'request_id': 'c'}")).isEqualTo("not_admin");
    assertThat(code(403, "/v1/locks?principal=job-1", job, null)).isEqualTo("not_admin");
    assertThat(code(413, "/v1/tokens", job, "{'device': '" + "x".repeat(9000) + "'}"))
        .isEqualTo("body_too_large");
    assertThat(code(400, "/v1/marks", admin, marks("d", many + "," + revoke))).isEqualTo("invalid");
    call(200, "/v1/marks", admin, marks("e", many));
  }

  @Test
  void aRetriedChangeIsSavedOnceThoughItWouldNowPruneNothing() throws Exception {
    String grant =
        "{'name': '%s', 'principal_groups': ['*'], 'device_groups': ['*'], 'role': 'read-only'}";
    call(
        200,
        "/v1/changes",
        admin,
        "{'request_id': 'add', 'grants': [" + grant.formatted("old") + "]}");
    String prune =
        "{'request_id': 'prune', 'prune': ['grants'], 'grants': [" + grant.formatted("new") + "]}";

    JsonNode first = call(200, "/v1/changes", admin, prune);

    assertThat(first.findValuesAsString("name")).contains("old");
    JsonNode retry = call(200, "/v1/changes", admin, prune);
    assertThat(retry.get("index")).isEqualTo(first.get("index"));
    assertThat(retry.at("/diff/warnings").toString()).contains("An earlier attempt");
    assertThat(first.at("/diff/warnings").toString()).doesNotContain("An earlier attempt");
    assertThat(code(409, "/v1/changes", admin, prune.replace("new", "other")))
        .isEqualTo("conflict");
  }

  @Test
  void aDryRunThatWouldLeaveNoAdminIsRefusedAsTheChangeIs() throws Exception {
    for (boolean dryRun : List.of(true, false)) {
      String change =
          "{'request_id': 'last', 'dry_run': %b, 'remove': {'principals': ['admin']}}"
              .formatted(dryRun);
      assertThat(call(409, "/v1/changes", admin, change).get("detail").asString())
          .contains("No admin could sign in");
    }
  }

  @Test
  void twoSignInsWithoutARequestIdDoNotShareACode() throws Exception {
    LabFile.Engineer engineer = lab.file().engineers().getFirst();

    String body =
        "{'user': '%s', 'password': '%s', 'code': '%s'}"
            .formatted(engineer.name(), engineer.password(), engineer.code());

    call(200, "/v1/sign-ins", null, body);
    assertThat(code(401, "/v1/sign-ins", null, body)).isEqualTo("bad_credentials");
  }

  @Test
  void noRefusalTellsARightPasswordFromAWrongOne() throws Exception {
    LabFile.Engineer guessed = lab.file().engineers().get(1);
    LabFile.Engineer locked = lab.file().engineers().get(2);
    call(
        200,
        "/v1/marks",
        admin,
        marks("lock-2", "{'kind': 'lock', 'principal': '" + locked.name() + "'}"));
    JsonNode wrongPassword = refusal(guessed, "not the password", 0);

    for (int guess = 0; guess < 5; guess++) {
      assertThat(refusal(guessed, guessed.password(), 1000 + guess)).isEqualTo(wrongPassword);
    }
    assertThat(refusal(guessed, guessed.password(), 0)).isEqualTo(wrongPassword);
    assertThat(refusal(locked, locked.password(), 0)).isEqualTo(wrongPassword);

    awaitAudit("'event':'sign_in','outcome':'code_locked','user':'" + guessed.name());
    awaitAudit("'event':'sign_in','outcome':'locked','user':'" + locked.name());
    var metrics = HttpRequest.newBuilder(URI.create(server().api() + "/metrics")).build();
    assertThat(http.send(metrics, BodyHandlers.ofString()).body().lines())
        .filteredOn(line -> line.startsWith("latchkey_sign_ins_total"))
        .anyMatch(line -> line.contains("bad_credentials"))
        .noneMatch(line -> line.contains("locked"));
  }

  @Test
  void whatANonAdminTriesIsAudited() throws Exception {
    JsonNode job =
        call(200, "/v1/sign-ins", null, "{'key': '" + lab.file().jobs().get(4).key() + "'}");

    call(403, "/v1/closed-lines", job.get("credential").asString(), "{}");
    call(403, "/v1/changes", job.get("credential").asString(), "{}");

    for (String event : List.of("close_line", "change")) {
      awaitAudit(
          "'event':'%s','outcome':'not_admin','sign_in':'%s'"
              .formatted(event, job.get("id").asString()));
    }
  }

  @Test
  void changesSentTogetherTakeEffectOneAfterTheOther() throws Exception {
    String pair =
        "{'request_id': '%s', 'dry_run': %s, 'roles': [{'name': 'left', 'privilege': %d, 'rules': []},"
            + " {'name': 'right', 'privilege': %d, 'rules': []}]}";
    for (int round = 0; round < 10; round++) {
      call(200, "/v1/changes", admin, pair.formatted("reset-" + round, false, 1, 1));
      String left = pair.formatted("left-" + round, false, 2, 1);
      String right = pair.formatted("right-" + round, false, 1, 2);
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        var leftReply = threads.submit(() -> new ApiIT().call(200, "/v1/changes", admin, left));
        long rightIndex = call(200, "/v1/changes", admin, right).get("index").asLong();
        String last = leftReply.get().get("index").asLong() > rightIndex ? left : right;

        JsonNode again = call(200, "/v1/changes", admin, last.replace("false", "true"));
        assertThat(again.at("/diff/changed").asInt()).isZero();
      }
    }
  }

  /** As a balancer does: it asks without pause, and sends devices at the first yes. */
  @Test
  void aRestartedServerIsReadyOnlyOnceItsDevicePortsAreOpen() throws Exception {
    LabFile.Server server = lab.file().servers().getLast();
    var ready = HttpRequest.newBuilder(URI.create(server.api() + "/readyz")).build();
    InetSocketAddress tacacs = Endpoint.parse(server.tacacs()).resolve();
    InetSocketAddress radius = Endpoint.parse(server.radius()).resolve();
    lab.kill(List.of(server.id()), false);
    // Without its witness the server gets no lease, so the API is in use before one comes.
    var stores = lab.file().regions().getLast().stores().stream().map(LabFile.Member::id).toList();
    lab.pause(stores);
    lab.start(List.of(server.id()));
    askUntil(ready, 503);
    lab.resume(stores);

    askUntil(ready, 200);

    assertThatNoException()
        .isThrownBy(() -> new Socket(tacacs.getAddress(), tacacs.getPort()).close());
    assertThatExceptionOfType(BindException.class)
        .isThrownBy(() -> new DatagramSocket(radius).close());
  }

  private static void askUntil(HttpRequest request, int status) throws InterruptedException {
    Instant end = Instant.now().plusSeconds(60);
    while (Instant.now().isBefore(end)) {
      try {
        if (http.send(request, BodyHandlers.discarding()).statusCode() == status) {
          return;
        }
      } catch (IOException notListening) {
        Thread.sleep(20);
      }
    }
    fail("%s never gave %d", request.uri(), status);
  }

  private JsonNode refusal(LabFile.Engineer engineer, String password, int stepsAhead)
      throws Exception {
    long step = Totp.stepAt(System.currentTimeMillis()) + stepsAhead;
    String code = Totp.code(Totp.parseSecret(engineer.totpSecret()), step);
    return call(
        401,
        "/v1/sign-ins",
        null,
        "{'user': '%s', 'password': '%s', 'code': '%s'}"
            .formatted(engineer.name(), password, code));
  }

  private static void awaitAudit(String fields) {
    AuditLog.of(server()).await(1, fields.replace('\'', '"'));
  }

  private static LabFile.Server server() {
    return lab.file().servers().getFirst();
  }

  private void enrol(String user) throws Exception {
    String invitation =
        call(200, "/v1/invitations", admin, "{'user': '" + user + "'}")
            .get("invitation")
            .asString();
    assertThat(call(200, "/v1/invitation", invitation, null).get("user").asString())
        .isEqualTo(user);
    assertThat(code(401, "/v1/tokens", invitation, "{'device': 'd'}")).isEqualTo("bad_sign_in");
    assertThat(code(401, "/v1/invitation", admin, null)).isEqualTo("bad_invitation");

    String secret = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
    String code = Totp.code(Totp.parseSecret(secret), Totp.stepAt(System.currentTimeMillis()));
    String body =
        "{'request_id': 'e', 'password': 'a long password', 'totp_secret': '%s', 'code': '%s'}"
            .formatted(secret, code);
    assertThat(code(400, "/v1/enrolments", invitation, body.replace("a long ", "")))
        .isEqualTo("invalid");
    call(200, "/v1/enrolments", invitation, body);
    assertThat(code(401, "/v1/invitation", invitation, null)).isEqualTo("bad_invitation");
  }

  private void requestARole(String job) throws Exception {
    String grant =
        "{'name': 'asked', 'role': 'r', 'principals': ['job-0'], 'device_groups': ['*'], 'on_request': {'approvers': ['job-7'], 'longest': '1h'}}";
    call(200, "/v1/changes", admin, "{'request_id': 'q1', 'grants': [" + grant + "]}");
    String request =
        "{'request_id': 'q2', 'role': 'r', 'devices': ['%s'], 'duration': '5m', 'reason': 'why'}"
            .formatted(device());
    String id = call(200, "/v1/role-requests", job, request).at("/diff/entries/0/name").asString();
    call(
        200,
        "/v1/approvals",
        signIn(lab.file().jobs().get(7).key()),
        "{'request_id': 'q3', 'id': '" + id + "'}");
    call(200, "/v1/denials", admin, "{'request_id': 'q4', 'id': '" + id + "'}");
    assertThat(call(200, "/v1/requests", job, null).findValuesAsString("state"))
        .containsExactly("ended");
  }

  private static String device() {
    return lab.file().devices().getFirst().name();
  }

  private static String marks(String requestId, String marks) {
    return "{'request_id': '" + requestId + "', 'marks': [" + marks + "]}";
  }

  private String signIn(String key) throws Exception {
    return call(200, "/v1/sign-ins", null, "{'key': '" + key + "'}").get("credential").asString();
  }

  private String code(int status, String target, String credential, String body) throws Exception {
    return call(status, target, credential, body).get("code").asString();
  }

  private JsonNode call(int status, String target, String credential, String body)
      throws Exception {
    URI url = URI.create(server().api() + target);
    var request = HttpRequest.newBuilder(url);
    if (credential != null) {
      request.header("Authorization", "Bearer " + credential);
    }
    String json = body == null ? null : body.replace('\'', '"');
    if (json != null) {
      request.POST(BodyPublishers.ofString(json));
    }
    var response = http.send(request.build(), BodyHandlers.ofString());
    assertThat(response.statusCode())
        .as("%s %.200s: %s", target, body, response.body())
        .isEqualTo(status);

    String type = response.headers().firstValue("Content-Type").orElseThrow();
    JsonNode reply = type.contains("json") ? JSON.readTree(response.body()) : JSON.nullNode();
    OpenApi.checkResponse(url.getPath(), json == null ? "get" : "post", status, type, reply);
    if (status == 200 && json != null) {
      OpenApi.checkRequest(url.getPath(), JSON.readTree(json));
    }
    answered.add(url.getPath());
    return reply;
  }
}
