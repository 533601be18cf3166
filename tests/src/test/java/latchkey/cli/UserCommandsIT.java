package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.config.LabFile;
import latchkey.lab.AuditLog;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import latchkey.model.credentials.Totp;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The packaged commands, each as its own process, against a lab. */
class UserCommandsIT {
  private record Result(int exit, String out, String err) {
    JsonNode json() {
      return new JsonMapper().readTree(out);
    }
  }

  @TempDir static Path labDir;
  private static Lab lab;

  @TempDir Path home;
  private final Map<String, String> environment = new HashMap<>();

  @BeforeAll
  static void start() {
    lab = Lab.up(labDir, new LabOptions().brief().servers(1));
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @Test
  void anEngineerIsAddedSignsInMintsAndSignsOut() throws Exception {
    String link =
        typing("a long enough password\n", 0, "new engineer carol --groups noc --dir HOME")
            .out()
            .strip();
    Files.writeString(home.resolve("secret"), "a long shared secret\n");
    run(
        0,
        "apply --lab LAB --device-secret-file HOME/secret HOME/carol.yaml examples/estate.yaml examples/devices.csv");
    String code =
        Totp.code(
            Totp.parseSecret(link.replaceAll(".*secret=", "")),
            Totp.stepAt(System.currentTimeMillis()));
    String login =
        "login carol --ca "
            + lab.file().ca()
            + " --server "
            + lab.file().servers().getFirst().api();

    assertThat(run(1, "token core-1").err()).contains("not signed in");
    assertThat(typing("wrong\n" + code + "\n", 1, login).err()).contains("wrong");
    typing("a long enough password\n" + code + "\n", 0, login);

    Path saved = home.resolve("sign-in.json");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(saved)))
        .isEqualTo("rw-------");
    assertThat(run(0, "token core-1").out()).matches("[A-Za-z][A-Za-z0-9]{10,24}\n");
    assertThat(run(1, "revoke job-0").err()).contains("Only an admin");

    byte[] copy = Files.readAllBytes(saved);
    run(0, "logout");
    assertThat(saved).doesNotExist();
    Files.write(saved, copy);
    assertThat(run(1, "token core-1").err()).contains("revoked");
    run(0, "logout");
  }

  @Test
  void anEmptyHomeCountsAsUnset() throws Exception {
    environment.putAll(Map.of("LATCHKEY_HOME", "", "HOME", home.toString()));

    run(0, "login job-7 --lab LAB");

    assertThat(home.resolve(".config/latchkey/sign-in.json")).exists();
  }

  @Test
  void sshStartsAgainIfItsNameIsRetiredBeforeThePrompt() throws Exception {
    Result result = sshAfter("revoke", "job-16", 0);

    assertThat(result.err()).contains("Connecting again");
    assertThat(result.out()).matches("job-16\\+\\w{8} \\w+\n");
    String[] typed = result.out().strip().split(" ", 2);
    assertThat(logInToTheSwitch(typed[0], typed[1])).isEqualTo("yes");
  }

  @Test
  void tokensServesEachDeviceThatItCanAndNamesTheOthers() throws Exception {
    String pasted = Files.readString(Path.of(lab.file().ca())).replace("\n", "  \r\n");
    Files.writeString(home.resolve("pasted.pem"), pasted);

    Result result = run(1, "tokens east-ios-0 nowhere west-eos-0 --lab LAB --ca HOME/pasted.pem");

    List<String[]> lines = result.out().lines().map(it -> it.split(" ", -1)).toList();
    assertThat(lines).map(it -> it[0]).containsExactly("east-ios-0", "west-eos-0");
    assertThat(logInToTheSwitch(lines.getLast()[1], lines.getLast()[2])).isEqualTo("yes");
    assertThat(result.err()).startsWith("latchkey: nowhere: There is no such device");
    assertThat(
            run(0, "tokens west-eos-0 --json --lab LAB").json().at("/west-eos-0/token").isString())
        .isTrue();
  }

  /** As in the Ansible example. */
  @Test
  void theNameFromOneRunWithAKeyFitsTheTokenFromTheNext() throws Exception {
    String user = run(0, "token west-eos-0 --json --lab LAB").json().get("user").asString();
    Result next = run(0, "token west-eos-0 --lab LAB");

    assertThat(next.err()).isEqualTo("Log in as " + user + ".\n");
    assertThat(logInToTheSwitch(user, next.out().strip())).isEqualTo("yes");
  }

  private static String logInToTheSwitch(String user, String token) throws Exception {
    try (var fleet = new TestFleet(lab.file())) {
      return fleet.logIn(user, fleet.device("west-eos-0"), "ssh", token);
    }
  }

  @Test
  void sshSendsNoPasswordIfItsLateTokenIsRefused() throws Exception {
    Result result = sshAfter("lock", "job-17", 1);

    assertThat(result.out()).isEmpty();
    assertThat(result.err()).startsWith("latchkey: ");
  }

  /** With an ssh that prints its user and password. It first marks the job, and lets time pass. */
  private Result sshAfter(String mark, String job, int exit) throws Exception {
    String script =
        """
        #!/bin/sh
        unset LATCHKEY_KEY_PIPE # The mark is the admin's.
        mkdir "$0.marked" 2>/dev/null && %s %s %s --lab %s >/dev/null 2>&1 && sleep 6
        "$SSH_ASKPASS" "$2@box's password: " >"$0.password"
        echo "$2 $(cat "$0.password")"
        """
            .formatted(Launcher.inShell(home), mark, job, labDir);
    Files.setPosixFilePermissions(
        Files.writeString(home.resolve("ssh"), script),
        PosixFilePermissions.fromString("rwx------"));
    environment.put("PATH", home + ":" + System.getenv("PATH"));
    environment.put(
        "LATCHKEY_KEY",
        lab.file().jobs().stream()
            .filter(it -> it.name().equals(job))
            .findAny()
            .orElseThrow()
            .key());
    return run(
        exit,
        "ssh west-eos-0 --ca %s --server %s"
            .formatted(lab.file().ca(), lab.file().servers().getFirst().api()));
  }

  @Test
  void aJobsLogoutRevokesOnlyIfItIsToldTo() throws Exception {
    run(0, "login job-7 --lab LAB");
    assertThat(run(0, "logout").err()).contains("may still work");
    run(0, "login job-7 --lab LAB");
    assertThat(run(0, "logout --revoke").err()).contains("latchkey logins close --user job-7");
  }

  @Test
  void aJobMayRevokeItsSignInAfterItsLogoutAndOnlyOnce() throws Exception {
    run(0, "login job-7 --lab LAB");
    long loggedOut = run(0, "logout --json").json().get("index").asLong();

    assertThat(run(0, "logout --revoke --json").json().path("index").asLong(0))
        .isGreaterThan(loggedOut);
    assertThat(run(1, "logout --revoke").err()).contains("nothing was revoked");
  }

  @Test
  void aJobThatCanWriteNothingStillLogsOut() throws Exception {
    environment.put("LATCHKEY_HOME", "/dev/null/home");
    environment.put("TMPDIR", "/dev/null/tmp");
    environment.put("LATCHKEY_KEY", lab.file().jobs().get(9).key());
    environment.put("LATCHKEY_CA", lab.file().ca());
    environment.put("LATCHKEY_SERVERS", lab.file().servers().getFirst().api());
    JsonNode ended = run(0, "token --json west-eos-0").json();
    run(0, "logout");
    JsonNode next = run(0, "token --json west-eos-0").json();

    assertThat(logInToTheSwitch(ended.get("user").asString(), ended.get("token").asString()))
        .isNotEqualTo("yes");
    assertThat(logInToTheSwitch(next.get("user").asString(), next.get("token").asString()))
        .isEqualTo("yes");
  }

  @Test
  void aLogoutGoesToTheServersThatItIsGiven() throws Exception {
    run(0, "login job-7 --lab LAB");
    Path saved = home.resolve("sign-in.json");
    Files.writeString(
        saved, Files.readString(saved).replaceAll("https://[^\"]+", "https://127.0.0.1:1"));

    run(0, "logout --server " + lab.file().servers().getLast().api());
  }

  @Test
  void aRetryByOneWhoHasNoRightLeavesTheOutcomeUnknown() throws Exception {
    run(0, "login job-7 --lab LAB");

    run(1, "apply examples/estate.yaml");
    run(4, "apply --retry earlier examples/estate.yaml");
  }

  @Test
  void aLogoutThatRevokesNothingSaysSo() throws Exception {
    String id = run(0, "login job-7 --lab LAB --json").json().get("id").asString();
    Path saved = home.resolve("sign-in.json");
    Files.writeString(saved, Files.readString(saved).replace("lk1.", "lk1.AAAA"));

    assertThat(run(3, "logout").out()).contains("nothing was revoked", id);
    assertThat(saved).exists();
  }

  @Test
  void noErrorSteersTheTerminalOrRepeatsAKey() throws Exception {
    String key = lab.file().adminKey();

    assertThat(run(1, "apply --lab LAB HOME/\033[2J.yaml").err())
        .contains("\\u001b[2J")
        .doesNotContain("\033");
    assertThat(run(1, "apply --lab LAB " + key).err()).doesNotContain(key);
    assertThat(run(1, "status --lab LAB --key-file " + key).err())
        .contains("no such file")
        .doesNotContain(key);
    assertThat(run(2, "status " + key).err()).contains("Unmatched").doesNotContain(key);
  }

  @Test
  void aMistakeIsNamedInPlainWords() throws Exception {
    Files.writeString(home.resolve("wide.key"), "a key", UTF_16);
    Files.createFile(home.resolve("taken.yaml"));

    assertThat(run(1, "status --lab LAB --key-file HOME/wide.key").err())
        .contains("wide.key is not a text file in UTF-8");
    assertThat(run(1, "status --server 127.0.0.1:1").err()).contains("https://HOST:PORT");
    assertThat(run(1, "init HOME").err()).contains("is a folder");
    assertThat(run(1, "new engineer taken --dir HOME").err())
        .contains("taken.yaml is already there");
    assertThat(typing("a long p\uFFFDssword\n", 1, "new engineer dan --dir HOME").err())
        .contains("LC_ALL");
    assertThat(run(0, "--version").out()).matches("Latchkey [0-9.]+\nFeature level [0-9]+\n");
  }

  @Test
  void anInvitedEngineerEnrolsOnceAndSignsIn() throws Exception {
    Files.writeString(home.resolve("erin.yaml"), "principals: [{name: erin, kind: engineer}]");
    run(0, "apply --lab LAB HOME/erin.yaml");
    String invitation = run(0, "invite erin --lab LAB").out();
    String cluster =
        " --ca " + lab.file().ca() + " --server " + lab.file().servers().getFirst().api();
    assertThat(typing(invitation.substring(9), 1, "enrol" + cluster).err()).contains("all of it");

    Process enrol = Launcher.command(home, (Object[]) ("enrol" + cluster).split(" ", -1)).start();
    enrol.outputWriter().append(invitation).append("a long enough password\n12345\n").flush();
    String link =
        enrol
            .inputReader()
            .lines()
            .filter(line -> line.startsWith("otpauth:"))
            .findFirst()
            .orElseThrow();
    byte[] secret = Totp.parseSecret(link.replaceAll(".*secret=", ""));
    long step = Totp.stepAt(System.currentTimeMillis());
    enrol.outputWriter().append(Totp.code(secret, step)).append('\n').close();
    assertThat(enrol.inputReader().readAllAsString()).contains("six digits", "Enrolled.");
    assertThat(enrol.waitFor()).isZero();

    assertThat(typing(invitation, 1, "enrol" + cluster).err()).contains("used already");
    typing("a long enough password\n" + Totp.code(secret, step), 1, "login erin" + cluster);
    typing("a long enough password\n" + Totp.code(secret, step + 1), 0, "login erin" + cluster);
    assertThat(run(1, "invite engineer-0").err()).contains("Only an admin");
  }

  @Test
  void aJobsKeyRotatesWithBothKeysWorkingInBetween() throws Exception {
    Path record = home.resolve("rotor.yaml");
    run(0, "new job rotor --dir HOME");
    run(0, "apply --lab LAB " + record);
    String head = Files.readString(record).replaceAll("(?s) {4}keys:.*", "");

    String both = run(0, "new key HOME/rotor.key HOME/next.key").out();
    Files.writeString(record, head + both);
    run(0, "apply --lab LAB " + record);
    run(0, "login --lab LAB --key-file HOME/rotor.key");
    run(0, "login --lab LAB --key-file HOME/next.key");

    Files.writeString(record, head + both.replaceFirst(" *- id: .*\n.*\n", ""));
    run(0, "apply --lab LAB " + record);
    run(1, "login --lab LAB --key-file HOME/rotor.key");
    run(0, "status");
  }

  @Test
  void theReleaseOfOneLockSaysThatAnotherRemains() throws Exception {
    long first = run(0, "lock --lab LAB --json job-18").json().get("index").asLong();
    long second = run(0, "lock --lab LAB --json job-18").json().get("index").asLong();

    Result released = run(0, "unlock --lab LAB --lock " + first + " job-18");

    Result last = run(0, "unlock --lab LAB --lock " + second + " job-18");
    assertThat(released.out() + released.err()).contains("still locked");
    assertThat(last.out() + last.err()).doesNotContain("still locked");
  }

  @Test
  void aJobWorksFromItsEnvironmentUnlessItIsLocked() throws Exception {
    String token = "token " + lab.file().devices().getFirst().name();
    LabFile.Job job = lab.file().jobs().get(3);
    Map<String, String> asJob =
        Map.of(
            "LATCHKEY_KEY",
            job.key(),
            "LATCHKEY_CA",
            lab.file().ca(),
            "LATCHKEY_SERVERS",
            lab.file().servers().getFirst().api());

    long lock = run(0, "lock --lab LAB --json " + job.name()).json().get("index").asLong();
    assertThat(run(1, "unlock --lab LAB --lock " + (lock - 1) + " " + job.name()).err())
        .contains("The lock on");
    environment.putAll(asJob);
    assertThat(run(1, token).err()).contains("locked");

    environment.clear();
    run(0, "unlock --lab LAB " + job.name());
    environment.putAll(asJob);
    String id = run(0, token + " --json").json().get("id").asString();
    assertThat(home.resolve("sign-in.json")).doesNotExist();

    environment.clear();
    assertThat(run(0, "revoke --lab LAB --reason leaked " + id).out()).startsWith("Saved at index");
  }

  @Test
  void applyNamesEachErrorAndChangesNothingUntilAllIsRight() throws Exception {
    Path file = home.resolve("devices.csv");
    String good = "name,address,platform,region,secret\nd1,203.0.113.1,ios,west,sixteen-letters!\n";
    Files.writeString(
        file,
        good
            + "d2,203.0.113.1,ios,west,sixteen-letters!\nd3,203.0.113.3,vms,west,sixteen-letters!\n");
    assertThat(run(1, "apply --lab LAB " + file).err())
        .contains(
            file + ":3: The device at " + file + ":2 has the same address.",
            file + ":4: A platform is one of");

    Files.writeString(file, good);
    assertThat(run(0, "apply --lab LAB --dry-run " + file).out())
        .contains("add    device d1", "dry run");
    assertThat(run(0, "apply --lab LAB " + file).out()).contains("1 added", "Saved");
    assertThat(run(0, "apply --lab LAB " + file).out())
        .contains("0 added, 0 changed, 0 removed, 1 unchanged");
    assertThat(
            run(0, "apply --lab LAB --dry-run --prune devices --json " + file)
                .json()
                .at("/diff/removed")
                .asInt())
        .isGreaterThanOrEqualTo(lab.file().devices().size());
  }

  @Test
  void applyWarnsOfOldAndSharedSecrets() throws Exception {
    Path file = home.resolve("old.csv");
    Files.writeString(
        file,
        """
        name,address,platform,region,secret,Change secret by
        o1,203.0.113.11,ios,west,twin-of-the-other,2020-01-31
        o2,203.0.113.12,ios,west,twin-of-the-other,
        """);

    assertThat(run(0, "apply --lab LAB --dry-run " + file).err())
        .contains("due for a change: o1.", "another device has too: o1, o2.")
        .doesNotContain("twin");
  }

  @Test
  void aCutRegionRefusesAndCannotSettleARetry() throws Exception {
    lab.cut("east");
    try {
      assertThat(run(3, "revoke job-5 --lab LAB --region east").out()).startsWith("Refused");
      assertThat(run(4, "revoke job-5 --lab LAB --region east --retry earlier").out())
          .contains("--retry earlier");
      assertThat(run(0, "status --lab LAB --region east").out())
          .contains("west: unreachable", "east: cut", "to the ceiling");
    } finally {
      lab.heal("east");
    }
    JsonNode saved = run(0, "revoke job-5 --lab LAB --retry earlier --json").json();
    assertThat(run(0, "revoke job-5 --lab LAB --retry earlier --json").json()).isEqualTo(saved);
  }

  @Test
  void theRetryOfASavedChangeIsSavedThoughItNoLongerFits() throws Exception {
    Files.writeString(home.resolve("role.yaml"), "roles: [{name: brief, privilege: 1, rules: []}]");
    Files.writeString(
        home.resolve("grant.yaml"),
        "grants: [{name: brief, role: brief, principal_groups: [], device_groups: []}]");
    Files.writeString(home.resolve("undo.yaml"), "remove: {roles: [brief], grants: [brief]}");
    run(0, "apply --lab LAB HOME/role.yaml");
    run(0, "apply --lab LAB HOME/grant.yaml --retry brief");
    run(0, "apply --lab LAB HOME/undo.yaml");

    run(0, "apply --lab LAB HOME/grant.yaml --retry brief");
    run(1, "apply --lab LAB HOME/grant.yaml");
  }

  @Test
  void aKeyThatSignedInAtACutServerSignsInAgainWhereItIsFoundRevoked() throws Exception {
    List<LabFile.Server> servers = lab.file().servers();
    Files.writeString(home.resolve("job.key"), lab.file().jobs().get(12).key());
    lab.cut("west");
    try {
      run(0, "revoke job-12 --lab LAB --region east --no-report");

      run(
          0,
          "token east-ios-0 --key-file HOME/job.key --ca %s --server %s,%s"
              .formatted(lab.file().ca(), servers.getFirst().api(), servers.getLast().api()));
    } finally {
      lab.heal("west");
      run(0, "status --lab LAB --wait 60");
    }
  }

  @Test
  void outputThatIsLostOrAnArgumentThatIsGarbledIsAnError() throws Exception {
    ProcessBuilder full = Launcher.command(home, "get", "roles", "--lab", labDir);

    assertThat(full.redirectOutput(new File("/dev/full")).start().waitFor()).isOne();
    ProcessBuilder dry = Launcher.command(home, "reseal", "--dry-run", "--lab", labDir);
    assertThat(dry.redirectOutput(new File("/dev/full")).start().waitFor()).isOne();
    assertThat(garbledAfter("revoke")).contains("Use UTF-8").contains("exit 2");
    assertThat(garbledAfter("revoke job-13 --no-report --reason"))
        .doesNotContain("Use UTF-8")
        .contains("exit 0");
    var audit = new AuditLog(lab.file().servers());
    audit.await(1, "job-13", "rich");
    assertThat(audit.text()).containsPattern("(?i)Z(ü|\\\\u00fc)rich");
  }

  private String garbledAfter(String words) throws Exception {
    String line =
        "%s %s \"$(printf 'Z\\303\\274rich')\" --lab %s; echo exit $?"
            .formatted(Launcher.inShell(home), words, labDir);
    var ascii = new ProcessBuilder("sh", "-c", line);
    ascii.environment().put("LC_ALL", "C");
    return Launcher.resultOf(ascii.redirectErrorStream(true).start()).output();
  }

  private Result run(int exit, String line) throws Exception {
    return typing("", exit, line);
  }

  private Result typing(String input, int exit, String line) throws Exception {
    List<String> command = Launcher.command(home).command();
    command.add(1, "-XX:AOTCache=target/latchkey.aot");
    for (String word : line.split(" ", -1)) {
      command.add(
          word.replaceFirst("^LAB", labDir.toString()).replaceFirst("^HOME", home.toString()));
    }
    Path in = Files.writeString(home.resolve("stdin"), input);
    Path out = home.resolve("stdout");
    Path err = home.resolve("stderr");
    var builder =
        new ProcessBuilder(command)
            .redirectInput(in.toFile())
            .redirectOutput(out.toFile())
            .redirectError(err.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("LATCHKEY_"));
    builder.environment().put("LATCHKEY_HOME", home.toString());
    builder.environment().putAll(environment);
    var result =
        new Result(builder.start().waitFor(), Files.readString(out), Files.readString(err));
    assertThat(result.exit()).as("%s: %s", line, result).isEqualTo(exit);
    return result;
  }
}
