package latchkey.interop;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import latchkey.cli.Launcher;
import latchkey.config.LabFile;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code import}, {@code apply --against} and {@code revert}, on a running cluster. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TryAndUndoIT {
  private static final String DEVICE = "west-eos-0";

  @TempDir static Path labDir;
  private static Lab lab;

  @TempDir Path home;

  @BeforeAll
  static void start() throws Exception {
    lab = Lab.up(labDir, new LabOptions().brief().servers(1));
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @Test
  void aDryRunPredictsWhatAnsibleAndNetmikoAreThenDenied() throws Exception {
    Tool.CISCO_IOS.require();
    LabFile.Job job =
        lab.file().jobs().stream()
            .filter(it -> it.role().equals("operator"))
            .findAny()
            .orElseThrow();
    var station = new Workstation(home, lab.file(), job);
    station.installPythonClient();
    station.succeed("ansible-galaxy collection install --offline \"$CHECKOUT/clients/ansible\"");
    Path change =
        file(
            """
            roles:
              - {name: operator, privilege: 15, rules: [deny: "(reload|erase)( .*)?", deny: "show running-config.*", permit: ".*"]}
              - {name: no-ping, privilege: 0, rules: [deny_always: "ping .*"]}
            grants:
              - {name: no-ping, principal_groups: ["*"], device_groups: ["*"], role: no-ping}
            """);
    assertThat(run(1, "apply", change, "--dry-run", "--against", "1h"))
        .contains("Nothing was compared")
        .doesNotContain("none of them");
    try (var router = new Router(home, lab.file(), DEVICE, "west")) {
      station.trust(router.knownHostsLine());
      runJobs(station, router);
      assertThat(router.events("denied")).isEmpty();

      JsonNode replay =
          json(run(0, "apply", change, "--dry-run", "--against", "1h", "--json")).get("replay");
      long index = save(change);
      run(0, "status", "--wait", 30);
      runJobs(station, router);

      Map<String, Long> predicted =
          replay
              .get("denials")
              .valueStream()
              .collect(toMap(it -> it.get("command").asString(), it -> it.get("count").asLong()));
      assertThat(predicted).containsOnlyKeys("show running-config", "ping *");
      assertThat(predicted)
          .isEqualTo(
              router.events("denied").stream()
                  .collect(groupingBy(it -> it.replaceAll("[0-9.]+$", "*"), counting())));
      assertThat(replay.get("denials").findValuesAsString("user")).containsOnly(job.name());
      assertThat(replay.at("/unjudged/masked").asInt()).isOne();
      assertThat(replay.get("newly_permitted").asInt()).isZero();
      run(0, "revert", index);
    }
  }

  @Test
  void afterARevertTheExportIsTheEarlierOne() throws Exception {
    String longRules =
        IntStream.range(0, 100)
            .mapToObj(it -> "permit: 'username u%d password %s'".formatted(it, "x".repeat(300)))
            .collect(Collectors.joining(", "));
    save(
        file(
            """
            devices: [{name: old, address: 192.0.2.1, platform: ios, region: west, groups: [a], secret: short, keep_short_secret: true}]
            roles: [{name: long, privilege: 1, rules: [%s]}]
            grants: [{name: narrow, principal_groups: [x], all_device_groups: [a, b], role: long, until: "2099-01-01T00:00:00Z"}]
            """
                .formatted(longRules)));
    String before = run(0, "export");
    long index =
        save(
            file(
                """
                devices:
                  - {name: renamed, address: 192.0.2.1, platform: eos, region: east}
                  - {name: new, address: 192.0.2.2, platform: ios, region: west, secret: a-secret-that-is-long}
                roles: [{name: long, privilege: 2, rules: [], verbatim: true}]
                grants: [{name: wide, principal_groups: [x], device_groups: ["*"], role: operator}]
                remove: {devices: [old], grants: [narrow]}
                """));

    assertThat(run(0, "revert", index, "--dry-run")).contains("2 added, 1 changed, 3 removed");
    assertThat(run(0, "export")).isNotEqualTo(before);
    run(0, "revert", index);

    assertThat(run(0, "export")).isEqualTo(before);
    assertThat(run(0, "revert", index)).contains("0 added, 0 changed, 0 removed");
  }

  @Test
  void aRevertNamesALaterChangeAndLiftsNoMark() throws Exception {
    String role = "roles: [{name: edited, privilege: %d, rules: []}%s]\n";
    long first =
        save(
            file(
                role.formatted(1, ", {name: other, privilege: 1, rules: []}")
                    + "principals: [{name: added, kind: job}]"));
    long second = save(file(role.formatted(2, "")));
    long lock = json(run(0, "lock", "added", "--json")).get("index").asLong();

    assertThat(run(1, "revert", first))
        .contains("role edited stays as it is after change " + second, "principal added stays");
    assertThat(run(1, "revert", lock)).contains("revocations or locks");
    assertThat(run(1, "revert", lock + 1000)).contains("no whole change");
    assertThat(run(0, "revert", first, "--partly")).contains("0 added, 0 changed, 1 removed");
    assertThat(run(0, "get", "locks")).contains("added");
  }

  @Test
  void anImportIsAppliedAndItsShortSecretsAreCounted() throws Exception {
    Path config = home.resolve("tac_plus.conf");
    Path yaml = home.resolve("old.yaml");
    Files.writeString(
        config,
        """
        host = 198.51.100.1 { key = 0123 }
        user = desk { cmd = telnet { deny 192\\.0\\.2\\.[0-9]+
                                     permit .* } }
        """);
    Launcher.Result imported =
        Launcher.run(
            home,
            "import",
            "tac_plus",
            config,
            "--place",
            "*=west",
            "--platform",
            "*=ios",
            "--out",
            yaml);
    assertThat(imported.status()).as(imported.output()).isZero();
    int before = json(run(0, "status", "--json")).get("short_secrets").asInt();

    save(yaml);

    run(0, "policy", "explain", "desk", "198.51.100.1", "telnet 10.0.0.1 23");
    run(3, "policy", "explain", "desk", "198.51.100.1", "telnet 192.0.2.1 23");
    assertThat(run(0, "status")).contains("Devices with a short secret: " + (before + 1));
  }

  private void runJobs(Workstation station, Router router) throws Exception {
    Files.writeString(
        home.resolve("play.yaml"),
        """
        - hosts: all
          gather_facts: false
          connection: latchkey.tokens.network_cli
          vars:
            {ansible_network_os: cisco.ios.ios, ansible_network_cli_ssh_type: paramiko, ansible_host: 127.0.0.1, ansible_port: %d}
          tasks:
            - cisco.ios.ios_command: {commands: show version}
            - cisco.ios.ios_command: {commands: show running-config}
              ignore_errors: true
        """
            .formatted(router.port()));
    Files.writeString(
        home.resolve("job.py"),
        """
        from latchkey.netmiko import connect
        router = connect("%s", "cisco_ios", host="127.0.0.1", port=%d)
        for line in ["show running-config", "ping 192.0.2.1", "ping 192.0.2.2", "username a password 0 b"]:
            router.send_command(line)
        router.disconnect()
        """
            .formatted(DEVICE, router.port()));
    station.succeed(
        "python /usr/bin/ansible-playbook -i " + DEVICE + ", play.yaml && python job.py");
  }

  private Path file(String yaml) throws Exception {
    return Files.writeString(Files.createTempFile(home, "change", ".yaml"), yaml);
  }

  private long save(Path file) throws Exception {
    return json(run(0, "apply", file, "--json")).get("index").asLong();
  }

  /** Warnings may stand around it. */
  private static JsonNode json(String output) {
    return JsonMapper.shared()
        .readTree(output.substring(output.indexOf('{'), output.lastIndexOf('}') + 1));
  }

  private String run(int status, Object... arguments) throws Exception {
    var all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--lab", labDir));
    Launcher.Result result = Launcher.run(home, all.toArray());
    assertThat(result.status()).as("%.2000s", result.output()).isEqualTo(status);
    return result.output();
  }
}
