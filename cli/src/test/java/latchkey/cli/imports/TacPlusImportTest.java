package latchkey.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import latchkey.api.DeviceSpec;
import latchkey.api.GrantSpec;
import latchkey.api.RoleSpec;
import latchkey.model.Prefix;
import latchkey.model.estate.Estate;
import latchkey.model.policy.Occasion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the comparison with a real server does not show. */
class TacPlusImportTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          key = s3cret~user = a {~cmd = show { permit .* } | 3: The file ends too early
          user = a {~cmd = show { permit s3cret x }~}      | 2: Expected permit or deny
          ~key = "s3cret~                                  | 2: A quote is not closed
          key = "s3cret\\."                                | 1: Inside quotes
          user = a {~member = b }                          | 2: There is no such group
          group = a { member = a }                         | 1: This group is a member of itself
          user = a { }~user = a { }                        | 2: This name is defined twice
          user = a {~member = b~member = c }               | 3: This is also given at f:2
          user = a {~time = s3cret }                       | 2: A user has no such keyword
          id = spawnd { }                                  | 1: This is for tac_plus-ng
          """)
  void aBadFileIsNamedByItsLineAndNeverQuoted(String text, String error) {
    assertThatThrownBy(() -> translated(text.replace('~', '\n')))
        .isInstanceOf(BadFileException.class)
        .hasMessageStartingWith("f:" + error)
        .hasMessageNotContaining("s3cret");
  }

  @Test
  void aPatternStaysReadable() {
    assertThat(
            translated(
                    "user = a { cmd = exit { permit .* } cmd = write { deny ^erase permit term } }")
                .roles()
                .getFirst()
                .rules())
        .containsExactly(
            RoleSpec.Rule.permitting("exit( .*)?"),
            RoleSpec.Rule.denying("write erase.*"),
            RoleSpec.Rule.permitting("write .*term.*"));
  }

  @Test
  void aDenyHoldsForDevicesThatSendACommandOtherwise() {
    String user =
        """
        user = a { default service = permit
                   cmd = clear { deny ^counters$ permit .* } cmd = "copy run" { deny .* } }
        """;

    assertThat(translated(user).roles().getFirst().rules())
        .startsWith(
            RoleSpec.Rule.denying("copy run( .*)?"), RoleSpec.Rule.denying("clear counters"));
  }

  @Test
  void aUserWorksThroughItsLastDay() {
    String users =
        """
        user = a { default service = permit expires = "May 3 2030" }
        user = b { default service = permit expires = "3.5.2030" }
        """;

    assertThat(translated(users).grants())
        .extracting(GrantSpec::until)
        .containsExactly("2030-05-04T00:00:00Z");
  }

  @Test
  void aDevicesOwnRolesArePassedOn() {
    String user = "user = a { service = exec { priv-lvl = 15 optional shell:roles = viewer } }";

    assertThat(translated(user).roles().getFirst().attributes())
        .containsExactly(new RoleSpec.Attributes("nxos", List.of("shell:roles*viewer"), null));
  }

  @Test
  void rulesThatDoNotFitTakeTheDefaultPermitWithThem() {
    String denies =
        IntStream.range(0, 600)
            .mapToObj(it -> "cmd = c" + it + " { deny .* }\n")
            .collect(Collectors.joining());

    Translation result = translated("user = a { default service = permit\n" + denies + "}");

    assertThat(result.roles().getFirst().rules()).isEmpty();
    assertThat(Imported.gapsOf(result)).contains("1 Only the first 500 rules fit in a role.");
  }

  @Test
  void aDeviceThatNeverAsksIsInNoGrant() {
    var choices =
        new Choices(
            Map.of("*", "west", "10.1.0.0/16", "east"),
            Map.of("*", "ios", "10.1.0.9", "junos"),
            List.of(Prefix.parse("10.2.0.0/16")),
            "old");
    String text = "key = k\nhost = 10.1.0.9 { }\nuser = a { default service = permit }";

    Translation result = TacPlusImport.of(List.of(new Source("f", text)), choices);

    assertThat(result.devices()).extracting(DeviceSpec::region).containsExactly("east", "west");
    assertThat(result.devices()).extracting(DeviceSpec::keepShortSecret).containsOnly(true);
    Estate estate = Imported.applied(result);
    assertThat(estate.rights("a", "10.1.0.9", Occasion.at(0))).isNull();
    assertThat(estate.rights("a", "10.2.0.0-16", Occasion.at(0))).isNotNull();
  }

  private static Translation translated(String text) {
    return TacPlusImport.of(List.of(new Source("f", text)), Imported.on("ios"));
  }
}
