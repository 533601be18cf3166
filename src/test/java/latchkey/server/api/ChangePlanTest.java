package latchkey.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import latchkey.api.ChangesRequest;
import latchkey.api.Diff;
import latchkey.api.Json;
import latchkey.model.Estate;
import latchkey.model.EstateEditor;
import latchkey.model.Keyring;
import latchkey.model.Layout;
import latchkey.model.Passwords;
import latchkey.server.api.http.Rejection;
import org.junit.jupiter.api.Test;

class ChangePlanTest {
  private static final Layout LAYOUT =
      new Layout(
          Stream.of("west", "central", "east").map(name -> new Layout.Region(name, 1)).toList());
  private static final Keyring KEYRING = Keyring.generate(new Random(0));
  private static final String R1 = device("r1", "192.0.2.1");
  private static final String R2 = device("r2", "192.0.2.2");

  private Estate estate = Estate.EMPTY;
  private int shortestSecret = 1;

  @Test
  void aSecretUnderTheLeastLengthCanOnlyBeRotatedOut() {
    shortestSecret = 4;

    assertThatExceptionOfType(Rejection.class).isThrownBy(() -> apply("'devices': [%s]", R1));
    assertThat(apply("'devices': [%s]", R1.replace("'s'", "'four', 'second_secret': 's'")).added())
        .isOne();
  }

  @Test
  void theDiffNamesRecordsAndFieldsButNoValues() {
    apply("'devices': [%s, %s, %s]", R1, R2, device("r3", "192.0.2.3"));

    Diff diff =
        apply(
            "'devices': [%s, %s, %s], 'remove': {'devices': ['R3', 'never-there']}",
            R1,
            R2.replace("'s'", "'rotated'").replace("ios", "eos"),
            device("r4", "2001:db8::/64"));

    assertThat(diff)
        .isEqualTo(
            new Diff(
                1,
                1,
                1,
                2,
                List.of(
                    new Diff.Entry("change", "device", "r2", List.of("platform", "secret")),
                    new Diff.Entry("add", "device", "r4", List.of()),
                    new Diff.Entry("remove", "device", "r3", List.of()))));
  }

  @Test
  void secretsThatAreLeftOutStay() {
    apply(
        "'principals': [{'name': 'alice', 'kind': 'engineer', 'password_hash': '%s', 'totp_secret': '%s'}]",
        Passwords.DECOY, "A".repeat(32));

    Diff diff = apply("'principals': [{'name': 'Alice', 'kind': 'engineer', 'groups': ['noc']}]");

    assertThat(diff.entries())
        .containsExactly(new Diff.Entry("change", "principal", "alice", List.of("groups")));
    assertThat(estate.accounts().get("alice").enrolment()).isPresent();
  }

  @Test
  void pruningTouchesOnlyTheListsNamedAndNeverEmptiesOne() {
    apply("'devices': [%s, %s], 'roles': [{'name': 'viewer', 'privilege': 1}]", R1, R2);

    assertThat(apply("'devices': [%s], 'prune': ['devices']", R1).entries())
        .containsExactly(new Diff.Entry("remove", "device", "r2", List.of()));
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
            "/principals/0 'kind' is one of engineer, job.",
            "/principals/1 'the record' is missing.",
            "/principals/2 'password_hash' is missing.",
            "/principals/3 The id key:0000000000000001:d is that of another job's key.",
            "/devices/1 The device r1 is also at /devices/0.",
            "/devices/2 The device at /devices/0 has the same address.",
            "/devices/3 Write 192.0.2.6 for this device alone, or 192.0.2.0/24 for its whole network.",
            "/devices/4 A region is one of west, central, east.",
            "/roles/0 Role r has a bad pattern: error parsing regexp: missing closing ): `(?i)(`",
            "/roles/1 A rule has either 'permit' or 'deny'.",
            "/grants/1 There is no role none.",
            "/remove/devices/0 The device r1 is also at /devices/0.");
  }

  private static String device(String name, String address) {
    return "{'name': '%s', 'address': '%s', 'platform': 'ios', 'region': 'west', 'secret': 's'}"
        .formatted(name, address);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private Diff apply(String fields, Object... values) {
    String json = ("{" + fields.formatted(values) + "}").replace('\'', '"');
    ChangesRequest request =
        Json.readRequest(new ByteArrayInputStream(json.getBytes(UTF_8)), ChangesRequest.class);
    var plan = new ChangePlan(request, estate, new Specs(KEYRING, LAYOUT, shortestSecret));
    var editor = new EstateEditor(estate);
    plan.edits().forEach(editor::apply);
    estate = editor.done();
    return plan.diff();
  }
}
