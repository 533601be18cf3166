package latchkey.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.api.ChangesRequest;
import latchkey.api.Diff;
import latchkey.api.ExplainReply;
import latchkey.api.Json;
import latchkey.api.Problem.Flaw;
import latchkey.api.RecordKind;
import latchkey.api.files.EstateFiles;
import latchkey.api.files.Import;
import latchkey.feed.Knowledge;
import latchkey.feed.Outlook;
import latchkey.feed.View;
import latchkey.model.Prefix;
import latchkey.model.credentials.Keyring;
import latchkey.model.credentials.Passwords;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.EstateEditor;
import latchkey.model.layout.Layout;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Marks;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Role;
import latchkey.server.api.http.Rejection;
import latchkey.wire.Bytes;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.JacksonException;

class ChangePlanTest {
  /** One for all the plans of a test, as a server has. */
  private final Census.Taker censuses = new Census.Taker();

  private static final Layout LAYOUT =
      new Layout(
          Stream.of("west", "central", "east").map(name -> new Layout.Region(name, 1)).toList());
  private static final LocalDate TODAY = LocalDate.of(2030, 6, 15);
  private static final String R1 = device("r1", "192.0.2.1");
  private static final String R2 = device("r2", "192.0.2.2");

  private Estate estate = Estate.EMPTY;
  private Keyring keyring = Keyring.generate(new Random(0));
  private final List<Map<String, String>> audited = new ArrayList<>();
  private int shortestSecret = 1;
  private int level = Level.NEWEST;

  @Test
  void noFallbackIsRefusedWhileItCouldNotBeStoredAndThenShowsInTheDiff() {
    String flagged = R1.replace("'s'", "'s', 'no_fallback': true");
    level = Level.FIRST;
    apply("'devices': [%s]", R1);
    assertThatThrownBy(() -> apply("'devices': [%s]", flagged))
        .hasMessageContaining("latchkey upgrade");

    level = Level.NEWEST;

    assertThat(apply("'devices': [%s]", flagged).entries())
        .containsExactly(
            new Diff.Entry(
                "change",
                "device",
                "r1",
                List.of("no_fallback"),
                Map.of("no_fallback", false),
                Map.of("no_fallback", true)));
  }

  @Test
  void aSecretUnderTheLeastLengthIsTakenOnlyFromADeviceThatHasIt() {
    apply("'devices': [%s]", R1);
    shortestSecret = 4;
    keyring = Keyring.parse(Keyring.generate(new Random(1)).format() + keyring.format());

    for (String device :
        List.of(R2, R1.replace("'s'", "'t'"), R1.replace("'s'", "'four', 'second_secret': 't'"))) {
      assertThatExceptionOfType(Rejection.class).isThrownBy(() -> apply("'devices': [%s]", device));
    }
    assertThat(apply("'devices': [%s]", R1.replace("ios", "eos")).changed()).isOne();
    assertThat(
            apply("'devices': [%s]", R1.replace("'s'", "'four', 'second_secret': 's'")).changed())
        .isOne();
  }

  @Test
  void aRecordPastTheLimitIsRefusedThoughItWouldChangeNothing() {
    String names =
        IntStream.range(0, ChangePlan.MAX_RECORDS)
            .mapToObj(n -> "'d" + n + "'")
            .collect(Collectors.joining(","));

    assertThat(apply("'remove': {'devices': [%s]}", names).removed()).isZero();
    assertThatThrownBy(() -> apply("'devices': [%s], 'remove': {'devices': [%s]}", R1, names))
        .hasMessageContaining("at most 1000000 records");
  }

  @Test
  void rolesCannotAddUpToMoreThanAServerHolds() {
    String rules = String.join(",", Collections.nCopies(50, "{'permit': '(a{1000}){9}'}"));
    String role = "{'name': 'r%d', 'privilege': 1, 'rules': [" + rules + "]}";
    for (int n = 0; n < 5; n++) {
      apply("'roles': [" + role + "]", n);
    }

    assertThatThrownBy(() -> apply("'roles': [" + role + "]", 5))
        .hasMessageContaining("all roles together");
  }

  @Test
  void aStoredRoleThatWouldNowBeRefusedCanBeAppliedAsItIs() {
    String huge = "(a{1000}){900}";
    var editor = new EstateEditor(estate);
    editor.apply(new Edit.PutRole(new Role("old", 1, List.of(new Role.Rule(true, huge)))));
    estate = editor.done();
    String role = "'roles': [{'name': 'old', 'privilege': %d, 'rules': [{'permit': '%s'}]}]";

    assertThat(apply(role, 1, huge).unchanged()).isOne();
    assertThatExceptionOfType(Rejection.class).isThrownBy(() -> apply(role, 2, huge));
  }

  @Test
  void theDiffShowsEveryValueButNoSecret() {
    apply("'devices': [%s, %s, %s]", R1, R2, device("r3", "192.0.2.3"));

    Diff diff =
        apply(
            "'devices': [%s, %s, %s], 'remove': {'devices': ['R3', 'never-there']}",
            R1,
            R2.replace("'s'", "'rotated'").replace("ios", "eos"),
            device("r4", "2001:db8::/64"));

    assertThat(List.of(diff.added(), diff.changed(), diff.removed(), diff.unchanged()))
        .containsExactly(1, 1, 1, 2);
    assertThat(diff.entries())
        .extracting(Diff.Entry::action, Diff.Entry::name, Diff.Entry::fields)
        .containsExactly(
            tuple("change", "r2", List.of("platform", "secret")),
            tuple("add", "r4", List.of()),
            tuple("remove", "r3", List.of()));
    assertThat(diff.entries().get(0).before())
        .isEqualTo(Map.of("platform", "ios", "secret", "[withheld]"));
    assertThat(diff.entries().get(0).after())
        .isEqualTo(Map.of("platform", "eos", "secret", "[withheld]"));
    assertThat(diff.entries().get(1).after()).containsEntry("address", "2001:db8:0:0:0:0:0:0/64");
    assertThat(diff.entries().get(2).before()).containsEntry("address", "192.0.2.3");
    assertThat(diff.warnings())
        .containsExactly(
            "Devices whose secret another device has too: r1, r4.",
            "There is nothing of this name to remove: device never-there.");
  }

  @Test
  void anExplanationOnLinuxKeepsTheBoundsOfArguments() {
    apply(
        """
        'principals': [{'name': 'j', 'kind': 'job'}], 'devices': [%s],
        'roles': [{'name': 'r', 'privilege': 1, 'rules': [{'deny': 'reboot'}, {'permit': '.*'}]}],
        'grants': [{'name': 'g', 'principal_groups': ['*'], 'device_groups': ['*'], 'role': 'r'}]
        """,
        R1.replace("ios", "linux"));
    var explanation =
        new Explanation(
            new Knowledge(
                LocalLocks.NONE, Outlook.NONE, new View(1, level, estate, Marks.NONE, Map.of())),
            estate.accounts().get("j").principal(),
            estate.devices().get("r1"),
            Occasion.at(0));
    String line = "sudo -p your password reboot";

    assertThat(explanation.of(line, List.of()).permit()).isTrue();
    assertThat(explanation.of(line, List.of("sudo", "-p", "your password", "reboot")).permit())
        .isFalse();
  }

  @Test
  void anExplanationSaysWhatJunosWillDoAndNotOnlyWhatTheRuleSays() {
    apply(
        """
        'principals': [{'name': 'j', 'kind': 'job'}], 'devices': [%s],
        'roles': [{'name': 'r', 'privilege': 1, 'rules': [{'deny': 'show log'}, {'permit': 'ping|show [a-z]+'}]}],
        'grants': [{'name': 'g', 'principal_groups': ['*'], 'device_groups': ['*'], 'role': 'r'}]
        """,
        R1.replace("ios", "junos"));
    var explanation =
        new Explanation(
            new Knowledge(
                LocalLocks.NONE, Outlook.NONE, new View(1, level, estate, Marks.NONE, Map.of())),
            estate.accounts().get("j").principal(),
            estate.devices().get("r1"),
            Occasion.at(0));

    assertThat(explanation.of("ping", List.of()).permit()).isTrue();
    assertThat(explanation.of("show arp", List.of()))
        .extracting(ExplainReply::permit, ExplainReply::rule, ExplainReply::unsent)
        .containsExactly(false, 2, true);
  }

  @Test
  void aSecondAddressNeedsItsLevelAndIsNoOtherDevices() {
    String dual = device("r1", "2001:db8::1").replace("}", ", 'other_addresses': ['192.0.2.2']}");
    level = Feature.OTHER_ADDRESSES.level() - 1;
    assertThatThrownBy(() -> apply("'devices': [%s]", dual)).hasMessageContaining("upgrade");
    level = Level.NEWEST;

    apply("'devices': [%s]", dual);

    assertThat(estate.isAt("r1", Prefix.parse("192.0.2.2"))).isTrue();
    assertThatThrownBy(() -> apply("'devices': [%s]", R2)).hasMessageContaining("share 192.0.2.2");
    apply("'devices': [%s, %s]", R2, R1);
    assertThat(estate.isAt("r2", Prefix.parse("192.0.2.2"))).isTrue();
  }

  @Test
  void aLargePruneIsListedWholeAndNeedsConfirming() {
    apply(
        "'devices': %s",
        IntStream.range(0, 1500).mapToObj(n -> device("d" + n, "2001:db8::" + n)).toList());
    String prune = "'devices': [%s], 'prune': ['devices'], 'skipped_devices': ['D7', 'panel']%s";

    assertThatThrownBy(() -> apply(prune, R1, "")).hasMessageContaining("1499 of the 1500 devices");
    Diff diff = apply(prune, R1, ", 'confirm_prune': true");

    assertThat(diff.entries()).hasSize(1500);
    assertThat(diff.warnings()).anyMatch(it -> it.matches("Devices that are not pruned.*: d7."));
    assertThat(estate.devices().values().map(Device::name)).containsOnly("r1", "d7");
  }

  @Test
  void aDeviceKeepsSecretsThatAreLeftOutThroughARenameToo() {
    apply("'devices': [%s]", R1.replace("'s'", "'own', 'second_secret': 'next'"));
    List<Bytes> own = estate.devices().get("r1").sealedSecrets();
    String bare = R1.replace(", 'secret': 's'", "");

    assertThat(apply("'devices': [%s]", bare).unchanged()).isOne();
    apply(
        "'devices': [%s, %s], 'prune': ['devices'], 'new_device_secret': 'common'",
        bare.replace("r1", "renamed"), bare.replace("r1", "new").replace(".1'", ".9'"));

    assertThat(estate.devices().get("renamed").sealedSecrets()).isEqualTo(own);
    assertThat(estate.devices().get("new").sealedSecrets())
        .hasSize(1)
        .doesNotContainAnyElementsOf(own);
    assertThatThrownBy(() -> apply("'devices': [%s]", bare.replace(".1'", ".8'")))
        .hasMessageContaining("A new device needs a 'secret'");
  }

  @Test
  void rolesAndGrantsThatWillNotDoWhatTheySayArePointedOut() {
    String policy =
        """
        'principals': [{'name': 'j', 'kind': 'job', 'groups': ['noc']}],
        'roles': [{'name': 'look', 'privilege': 15, 'rules': [{'deny': 'show log'}, {'permit': 'show [a-z]+'}]},
                  {'name': 'all', 'privilege': 15, 'rules': [{'permit': '.*'}]}],
        'grants': [{'name': 'look', 'principal_groups': ['noc'], 'device_groups': ['*'], 'role': 'look'},
                   {'name': 'typo', 'principal_groups': ['nco'], 'device_groups': ['*'], 'role': 'all'}],
        'devices': [%s]
        """;

    assertThat(apply(policy, R1).warnings())
        .satisfiesExactly(
            it -> assertThat(it).contains("NETCONF").endsWith(": look."),
            it -> assertThat(it).isEqualTo("Grants that match no principal or no device: typo."));
    assertThat(
            apply("'devices': [%s]", R2.replace("ios", "junos").replace("'s'", "'t'")).warnings())
        .singleElement()
        .asString()
        .contains("Junos", "role look", "rule 2");
  }

  @Test
  void aSecretIsWarnedOfFromItsDateOnThoughNothingChanges() {
    String dated = R1.replace("'s'", "'s', 'change_secret_by': '%s'");

    assertThat(apply("'devices': [" + dated + "]", "2030-06-16").warnings()).isEmpty();
    assertThat(apply("'devices': [" + dated + "]", "2030-06-15").warnings())
        .containsExactly("Devices whose secret is due for a change: r1.");
    assertThatThrownBy(() -> apply("'devices': [" + dated + "]", "6/15/30"))
        .hasMessageContaining("written like 2030-12-31");
  }

  @Test
  void aSecretThatAnEarlierDeviceHasIsWarnedOfUntilItIsRotatedOut() {
    assertThat(apply("'devices': [%s]", R1.replace("'s'", "'s', 'second_secret': 's'")).warnings())
        .isEmpty();
    assertThat(
            apply("'devices': [%s]", R2.replace("'s'", "'own', 'second_secret': 's'")).warnings())
        .containsExactly("Devices whose secret another device has too: r2.");
    assertThat(apply("'devices': [%s]", R2.replace("'s'", "'own'")).warnings()).isEmpty();
  }

  @Test
  void aWarningNamesTenDevicesAndCountsTheRest() {
    List<String> many =
        IntStream.range(0, 12).mapToObj(n -> device("d" + n, "192.0.2." + n)).toList();

    assertThat(apply("'devices': %s", many).warnings())
        .singleElement()
        .asString()
        .endsWith("d8, d9 and 2 more.");
  }

  @Test
  void noTwoEngineersGetOneCodeSecretHoweverItIsSpeltOrSealed() {
    String alice = engineer("alice", "B".repeat(32));
    String bob = engineer("Bob", "bbbb ".repeat(8));

    Rejection both =
        catchThrowableOfType(Rejection.class, () -> apply("'principals': [%s, %s]", alice, bob));
    assertThat(both.problem().errors().stream().map(Flaw::pointer))
        .containsExactly("/principals/0", "/principals/1");

    apply("'principals': [%s]", alice);
    keyring = Keyring.parse(Keyring.generate(new Random(1)).format() + keyring.format());
    assertThatThrownBy(() -> apply("'principals': [%s]", bob))
        .hasMessageContaining("Another engineer has this code secret");
    assertThat(apply("'principals': [%s, %s]", bob, engineer("alice", "C".repeat(32))).added())
        .isOne();
  }

  @Test
  void secretsThatAreLeftOutStay() {
    apply(
        "'principals': [{'name': 'alice', 'kind': 'engineer', 'password_hash': '%s', 'totp_secret': '%s'}]",
        Passwords.DECOY, "A".repeat(32));

    Diff diff = apply("'principals': [{'name': 'Alice', 'kind': 'engineer', 'groups': ['noc']}]");

    assertThat(diff.entries())
        .containsExactly(
            new Diff.Entry(
                "change",
                "principal",
                "alice",
                List.of("groups"),
                Map.of("groups", List.of()),
                Map.of("groups", List.of("noc"))));
    assertThat(estate.accounts().get("alice").enrolment()).isPresent();
  }

  @Test
  void pruningTouchesOnlyTheListsNamedAndNeverEmptiesOne() {
    apply("'devices': [%s, %s], 'roles': [{'name': 'viewer', 'privilege': 1}]", R1, R2);

    assertThat(apply("'devices': [%s], 'prune': ['devices']", R1).entries())
        .extracting(Diff.Entry::action, Diff.Entry::name)
        .containsExactly(tuple("remove", "r2"));
    assertThatThrownBy(() -> apply("'devices': [%s], 'prune': ['roles']", R1))
        .hasMessageContaining("would remove them all");
  }

  @Test
  void everyFlawIsReportedWithItsPlace() {
    String request =
        """
        'principals': [{'name': 'a', 'kind': 'robot'}, null, {'name': 'b', 'kind': 'engineer', 'totp_secret': '%s'},
                       {'name': 'c', 'kind': 'job', 'keys': [{'id': 'key:0000000000000001:d', 'hash': '00'}]}],
        'devices': [%s, %s, %s, %s, %s],
        'roles': [{'name': 'r', 'privilege': 1, 'rules': [{'permit': '('}]}, {'name': 's', 'privilege': 1, 'rules': [{}]}],
        'grants': [{'name': 'g', 'principal_groups': ['*'], 'device_groups': ['*'], 'role': 'r'},
                   {'name': 'h', 'principal_groups': ['*'], 'device_groups': ['*'], 'role': 'none'}],
        'remove': {'devices': ['r1']}
        """;
    Object[] values = {
      "A".repeat(32),
      R1,
      device("R1", "192.0.2.9"),
      device("r5", "192.0.2.1"),
      device("r6", "192.0.2.6/24"),
      R2.replace("west", "north")
    };

    Rejection rejection = catchThrowableOfType(Rejection.class, () -> apply(request, values));

    assertThat(
            rejection.problem().errors().stream().map(flaw -> flaw.pointer() + " " + flaw.detail()))
        .containsExactly(
            "/principals/0 'kind' is one of engineer, job, service.",
            "/principals/1 'the record' is missing.",
            "/principals/2 'password_hash' is missing.",
            "/principals/3 The id key:0000000000000001:d is that of another job's key.",
            "/devices/1 The device r1 is also at /devices/0.",
            "/devices/2 The device at /devices/0 has the same address.",
            "/devices/3 Write 192.0.2.6 for this device alone, or 192.0.2.0/24 for its whole network.",
            "/devices/4 A region is one of west, central, east.",
            "/roles/0 Role r has a bad pattern in rule 1. It is not valid RE2: missing closing ).",
            "/roles/1 A rule has either 'permit' or 'deny'.",
            "/grants/1 There is no role none.",
            "/remove/devices/0 The device r1 is also at /devices/0.");
  }

  @Test
  void anAddressThatAStoredDeviceKeepsIsAFlawOfItsRecord() {
    apply("'devices': [%s]", R1);
    String rows = R2 + ", " + device("r3", "192.0.2.1");

    Rejection rejection =
        catchThrowableOfType(Rejection.class, () -> apply("'devices': [%s]", rows));

    assertThat(rejection.problem().errors())
        .containsExactly(
            new Flaw("/devices/1", Flaw.TAKEN_ADDRESS + "r1, so the two would share 192.0.2.1."));
    assertThat(apply("'devices': [%s], 'remove': {'devices': ['r1']}", rows).added()).isEqualTo(2);
  }

  @Test
  void everyRoleAtFifteenThatNetconfWouldFreeFromItsRulesIsNamed() {
    Diff diff =
        apply(
            "'devices': [%s], 'roles': [%s, %s, %s]",
            R1,
            "{'name': 'ports', 'privilege': 15, 'rules': [{'permit': 'configure terminal'}]}",
            "{'name': 'most', 'privilege': 15, 'rules': [{'deny': 'aaa .*'}, {'permit': '.*'}]}",
            "{'name': 'everything', 'privilege': 15, 'rules': [{'permit': '.*'}]}");

    assertThat(diff.warnings())
        .filteredOn(it -> it.contains("NETCONF"))
        .singleElement()
        .asString()
        .contains("most", "ports")
        .doesNotContain("everything, m", "everything, p");
  }

  @Test
  void twoRolesOfOneUserThatJunosCannotJoinAreNamed() {
    String role =
        "{'name': '%s', 'privilege': %d, 'rules': [{'deny': '%s log.*'}, {'permit': '%3$s .*'}]}";
    String grant =
        "{'name': '%s', 'role': '%1$s', 'principal_groups': ['%s'], 'device_groups': ['*']}";
    apply(
        "'principals': [%s], 'devices': [%s], 'roles': [%s, %s], 'grants': [%s]",
        engineer("ann", "A".repeat(32)),
        R1.replace("ios", "junos"),
        role.formatted("clearer", 10, "clear"),
        role.formatted("reader", 7, "show"),
        grant.formatted("reader", "*"));

    assertThat(apply("'grants': [%s]", grant.formatted("clearer", "nobody")).warnings())
        .noneMatch(it -> it.contains("both roles"));
    assertThat(apply("'grants': [%s]", grant.formatted("clearer", "*")).warnings())
        .anyMatch(it -> it.contains("both roles clearer and reader is denied"));
  }

  @Test
  void makingAnAdminIsRecordedWithTheValuesBeforeAndAfter() {
    apply("'principals': [%s]", engineer("Ann", "A".repeat(32)));
    audited.clear();

    apply("'principals': [{'name': 'ann', 'kind': 'engineer', 'admin': true}]");

    String values = "{\"name\":\"ann\",\"kind\":\"engineer\",\"groups\":[],\"admin\":%s}";
    assertThat(audited)
        .containsExactly(
            Map.of(
                "action",
                "change",
                "principal",
                "ann",
                "changed",
                "admin",
                "before",
                values.formatted(false),
                "after",
                values.formatted(true),
                "withheld",
                "password_hash totp_secret"));
  }

  @Test
  void aChangedSecretIsNamedAndNeverShown() {
    for (String version : List.of("2", "3")) {
      audited.clear();
      apply(
          "'principals': [%s, %s], 'devices': [%s]",
          engineer("ann", version.repeat(32)),
          "{'name': 'j', 'kind': 'job', 'keys': [{'id': 'key:000000000000000%s:j', 'hash': '%s'}]}"
              .formatted(version, "ab".repeat(32)),
          R1.replace("'s'", "'hunter" + version + "', 'second_secret': 'hunter1'"));
      assertThat(audited.toString()).doesNotContain("hunter", "argon", "abab", version.repeat(8));
    }

    assertThat(audited)
        .extracting(record -> record.get("changed"))
        .containsExactly("totp_secret", "keys", "secret");
    assertThat(audited).allMatch(record -> record.get("before").equals(record.get("after")));
    assertThat(audited.get(1))
        .containsEntry("keys_before", "key:0000000000000002:j")
        .containsEntry("keys_after", "key:0000000000000003:j");
  }

  @Test
  void lostEditsCanBeWrittenAgainFromTheirRecordsAndTheDevicesSecrets() {
    apply(
"""
'principals': [%s, {'name': 'old', 'kind': 'job'}], 'devices': [%s, %s],
'roles': [{'name': 'gone', 'privilege': 1, 'rules': []}],
'grants': [{'name': 'gone', 'principal_groups': ['*'], 'device_groups': ['*'], 'role': 'gone'}]
""",
        engineer("ann", "A".repeat(32)), R1, R2);
    Estate restored = estate;
    audited.clear();
    String longRule = "{'deny': 'x\\\\.%s'}".formatted("\\ud83d\\ude00".repeat(200));
    apply(
"""
'principals': [{'name': 'ann', 'kind': 'engineer', 'groups': ['noc'], 'admin': true}, {'name': 'new', 'kind': 'job'}],
'devices': [%s, {'name': 'r3', 'address': '2001:db8::/48', 'platform': 'junos', 'region': 'east', 'groups': ['a', 'b'],
  'secret': 's', 'require_message_authenticator': false, 'disconnect_port': 3799, 'no_fallback': true}],
'roles': [{'name': 'long', 'privilege': 15, 'rules': [{'permit': 'show .*'}, %s]}],
'grants': [{'name': 'g', 'principal_groups': ['noc'], 'device_groups': ['a'], 'role': 'long'}],
'remove': {'principals': ['old']}, 'prune': ['devices', 'roles', 'grants']
""",
        device("r1", "198.51.100.0/24"), String.join(",", Collections.nCopies(200, longRule)));
    Estate wanted = estate;
    List<Map<String, String>> records = List.copyOf(audited);
    assertThat(records).anyMatch(record -> record.containsKey("part"));

    estate = restored;
    apply("%s", requestFrom(records));

    assertThat(estate.accounts().values())
        .containsExactlyInAnyOrderElementsOf(wanted.accounts().values().toList());
    assertThat(estate.devices().values())
        .containsExactlyInAnyOrderElementsOf(wanted.devices().values().toList());
    assertThat(estate.policy().roles()).isEqualTo(wanted.policy().roles());
    assertThat(estate.policy().grants()).isEqualTo(wanted.policy().grants());
  }

  private static String requestFrom(List<Map<String, String>> records) {
    var request = new StringJoiner(",");
    var removals = new StringJoiner(",", "'remove': {", "}");
    for (RecordKind kind : RecordKind.values()) {
      var afters = new LinkedHashMap<String, String>();
      for (Map<String, String> record : records) {
        if (record.containsKey(kind.word())) {
          String stored = new String(record.getOrDefault("after", "").getBytes(UTF_8), UTF_8);
          afters.merge(record.get(kind.word()), stored, String::concat);
        }
      }
      var put = new StringJoiner(",", "'" + kind.plural() + "': [", "]");
      var removed = new StringJoiner(",", "'" + kind.plural() + "': [", "]");
      afters.forEach(
          (name, after) -> {
            if (after.isEmpty()) {
              removed.add("'" + name + "'");
            } else {
              put.add(kind == RecordKind.DEVICE ? after.replace("}", ", 'secret': 's'}") : after);
            }
          });
      request.add(put.toString());
      removals.add(removed.toString());
    }
    return request.add(removals.toString()).toString();
  }

  private static Map<String, String> withValues(List<String> fields) {
    var record = new LinkedHashMap<String, String>();
    for (int at = 0; at < fields.size(); at += 2) {
      if (!fields.get(at + 1).isEmpty()) {
        record.put(fields.get(at), fields.get(at + 1));
      }
    }
    return record;
  }

  @Test
  void aValueOfAnotherTypeOrHalfACharacterIsRefused() {
    for (String fields :
        List.of(
            "'dry_run': ''",
            "'dry_run': ' '",
            "'dry_run': 0",
            "'dry_run': 'false'",
            "'principals': [{'name': 'j', 'kind': 'job', 'admin': -1}]",
            "'principals': [{'name': 'j', 'kind': 'job', 'admin': 'null'}]",
            "'principals': [{'name': 'j', 'kind': 'job', 'groups': ''}]",
            "'roles': [{'name': 'r', 'privilege': '', 'rules': []}]",
            "'roles': [{'name': 'r', 'privilege': 1, 'rules': [{'permit': '\\ud83d'}]}]",
            "'prune': ['\\ud83d']")) {
      assertThatThrownBy(() -> apply("%s", fields)).as(fields).isInstanceOf(JacksonException.class);
    }
    apply("'roles': [{'name': 'r', 'privilege': 1, 'rules': [{'permit': '\\ud83d\\ude00'}]}]");
  }

  @Test
  void aKeysHashCannotChangeSinceThatWouldRevokeItsId() {
    String job =
        "'principals': [{'name': 'j', 'kind': 'job', 'keys': [{'id': 'key:0000000000000001:j', 'hash': '%s'}]}]";
    apply(job, "0".repeat(64));

    assertThatThrownBy(() -> apply(job, "1".repeat(64))).hasMessageContaining("cannot change");
  }

  @Test
  void theRemovalOfWhatIsNotThereIsWarnedOf() {
    apply("'devices': [%s]", R1);

    assertThat(apply("'remove': {'devices': ['r1', 'rl']}").warnings())
        .containsExactly("There is nothing of this name to remove: device rl.");
  }

  @Test
  void aNewSecretWithALineBreakIsRefused() {
    assertThatThrownBy(() -> apply("'devices': [%s]", R1.replace("'s'", "'s\\n'")))
        .hasMessageContaining("line break");
  }

  @Test
  void aBoxWhoseOldNameGoesToAnotherIsGivenNoOtherSecret() {
    apply("'devices': [%s]", R1);
    String renamed = device("old", "192.0.2.1");
    String change = "'new_device_secret': 'other', 'devices': [%s, %s]";

    assertThatThrownBy(
            () -> apply(change, renamed.replace(", 'secret': 's'", ""), device("r1", "192.0.2.9")))
        .hasMessageContaining("may have been renamed");
    assertThat(apply(change, renamed, device("r1", "192.0.2.9")).added()).isOne();
  }

  @Test
  void norIsOneThatTakesARetiredBoxsName() {
    apply("'devices': [%s, %s]", R1, device("new", "192.0.2.9").replace("'s'", "'t'"));
    String change = "'devices': [%s], 'remove': {'devices': ['new']}";
    String renamed = device("r1", "192.0.2.9");

    assertThatThrownBy(() -> apply(change, renamed.replace(", 'secret': 's'", "")))
        .hasMessageContaining("may have been renamed");
    assertThat(apply(change, renamed).removed()).isOne();
  }

  @Test
  void aCodeSecretWithAZeroByteMoreIsTheSameSecret() {
    String secret = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";

    apply("'principals': [%s]", engineer("a", secret));

    assertThatThrownBy(() -> apply("'principals': [%s]", engineer("b", secret + "AA")))
        .hasMessageContaining("Another engineer has this code secret");
  }

  @Test
  void aTableChangesOnlyWhatItHasColumnsFor(@TempDir Path dir) throws IOException {
    String more =
        "'s', 'no_fallback': true, 'disconnect_port': 3799, 'groups': ['core'], 'require_message_authenticator': false, 'other_addresses': ['192.0.2.9']";
    apply("'devices': [%s]", R1.replace("'s'", more));

    assertThat(sync(dir, "name,address", "r1,192.0.2.1").unchanged()).isOne();
    assertThat(sync(dir, "Name,IP Address,Platform", "r1,192.0.2.1/24,ios").unchanged()).isOne();
    sync(dir, "name,address", "renamed,192.0.2.1");
    assertThat(
            sync(
                    dir,
                    "name,address,no_fallback,disconnect_port,groups,require_message_authenticator,other_addresses",
                    "renamed,192.0.2.1,,,,,")
                .entries()
                .getFirst()
                .fields())
        .as("what a rename kept, and empty cells reset")
        .containsExactlyInAnyOrder(
            "no_fallback",
            "disconnect_port",
            "groups",
            "require_message_authenticator",
            "other_addresses");
  }

  @Test
  void anExportWithOnlyTheIpv6AddressLeavesABoxBoth(@TempDir Path dir) throws IOException {
    apply("'devices': [%s]", R1.replace("'s'", "'s', 'other_addresses': ['2001:db8::1']"));
    var both = estate.devices().get("r1").addresses();

    sync(dir, "Name,IP Address,Platform", "r1,2001:db8::1/64,ios");

    assertThat(estate.devices().get("r1").addresses()).isEqualTo(both.reversed());
  }

  @Test
  void anExportReplacesOnlyTheGroupsThatItsColumnsGive(@TempDir Path dir) throws IOException {
    apply("'devices': [%s]", R1.replace("'s'", "'s', 'groups': ['pci', 'role-edge', 'site-a']"));

    sync(dir, "Name,IP Address,Platform,Role", "r1,192.0.2.1/24,ios,Core");
    assertThat(estate.devices().get("r1").groups()).containsOnly("pci", "role-core", "site-a");
    sync(dir, "Name,IP Address,Platform,Tags", "r1,192.0.2.1/24,ios,lab");
    assertThat(estate.devices().get("r1").groups()).containsOnly("lab", "role-core", "site-a");
  }

  @Test
  void aDiffNamesWhatItsChangeRevokes() {
    String secret = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
    assertThat(
            apply("'devices': [%s, %s], 'principals': [%s]", R1, R2, engineer("a", secret))
                .revoked())
        .isNull();

    assertThat(
            apply(
                    "'devices': [%s], 'principals': [%s], 'prune': ['devices']",
                    R1.replace("ios", "eos"), engineer("a", secret.replace('A', 'B')))
                .revoked())
        .containsExactlyInAnyOrder("device:r1", "device:r2", "principal:a");
  }

  @Test
  void aRoleThatNetconfWouldLetChangeJunosIsRefusedOnceItReachesOne() {
    String role =
        "'roles': [{'name': 'r', 'privilege': 1, 'rules': [{'permit': 'netconf|show .*'}%s]}]";
    String junos = "'devices': [%s]".formatted(R1.replace("ios", "junos"));
    apply(role, "");
    assertThatThrownBy(() -> apply("%s", junos)).hasMessageContaining("NETCONF");

    apply(role, ", {'permit': '(set|delete) interfaces .*'}");
    apply("%s", junos);
    assertThatThrownBy(() -> apply(role, "")).hasMessageContaining("NETCONF");
  }

  @Test
  void tooManyDevicesToMoveInOneStepMayStillBeImported() {
    IntFunction<String> fleetIn =
        net ->
            IntStream.rangeClosed(0, ChangePlan.MAX_MOVES)
                .mapToObj(n -> device("r" + n, "10.%d.%d.%d".formatted(net, n / 256, n % 256)))
                .collect(Collectors.joining(", "));
    apply("'devices': [%s]", fleetIn.apply(1));

    assertThatThrownBy(() -> apply("'devices': [%s]", fleetIn.apply(2)))
        .hasMessageContaining("Apply it in parts");
  }

  @Test
  void anEmptyListOfDeviceGroupsWidensNoGrant() {
    String grant =
        "'grants': [{'name': 'g', 'role': 'r', 'principal_groups': ['noc'], 'all_device_groups': ['core']%s}]";
    apply("'roles': [{'name': 'r', 'privilege': 1, 'rules': []}]");
    apply(grant, ", 'device_groups': ['leeds']");
    assertThatThrownBy(() -> apply(grant, ", 'device_groups': []"))
        .hasMessageContaining("is empty");

    apply(grant, "");

    assertThat(apply(grant, ", 'device_groups': []").entries()).isEmpty();
  }

  @Test
  void theEndOfTimeInAnyZoneIsTakenAndCanBeReadBack() {
    long endMs = GrantSpecs.timeMs("9999-12-31T23:59:59-05:00", "until");

    assertThat(GrantSpecs.timeMs(Instant.ofEpochMilli(endMs).toString(), "until")).isEqualTo(endMs);
  }

  @Test
  void anEmptyListAddsNoWideGrant() {
    apply("'roles': [{'name': 'r', 'privilege': 1, 'rules': []}]");

    assertThatThrownBy(
            () ->
                apply(
                    "'grants': [{'name': 'g', 'role': 'r', 'principal_groups': ['noc'], 'all_device_groups': ['core'], 'device_groups': []}]"))
        .hasMessageContaining("is empty");
  }

  private static String engineer(String name, String codeSecret) {
    return "{'name': '%s', 'kind': 'engineer', 'password_hash': '%s', 'totp_secret': '%s'}"
        .formatted(name, Passwords.DECOY, codeSecret);
  }

  private static String device(String name, String address) {
    return "{'name': '%s', 'address': '%s', 'platform': 'ios', 'region': 'west', 'secret': 's'}"
        .formatted(name, address);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private Diff apply(String fields, Object... values) {
    String json = ("{" + fields.formatted(values) + "}").replace('\'', '"');
    return apply(
        Json.readRequest(new ByteArrayInputStream(json.getBytes(UTF_8)), ChangesRequest.class));
  }

  private Diff sync(Path dir, String... rows) throws IOException {
    var files =
        EstateFiles.read(List.of(Files.write(dir.resolve("a.csv"), List.of(rows))), Import.PLAIN);
    assertThat(files.errors()).isEmpty();
    return apply(files.request("id", false, List.of("devices"), false, null));
  }

  private Diff apply(ChangesRequest request) {
    var plan =
        new ChangePlan(
            request, estate, new Specs(keyring, LAYOUT, shortestSecret, level), TODAY, censuses);
    plan.checkMoves();
    var editor = new EstateEditor(estate);
    plan.edits().forEach(editor::apply);
    estate = editor.done();
    plan.auditRecords().forEachRemaining(each -> audited.add(withValues(each)));
    return plan.diff(Marks.NONE);
  }
}
