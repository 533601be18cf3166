package latchkey.cli.imports;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import latchkey.api.DeviceSpec;
import latchkey.api.RoleSpec;
import latchkey.model.platforms.Platforms;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;
import org.junit.jupiter.api.Test;

class IseImportTest {
  private static final String DEVICES = Imported.resource("devices.csv").text();

  @Test
  void aDeviceGetsItsAddressesItsGroupsAndThoseAbove() {
    Translation result = translated(Imported.resource("devices.csv"));

    assertThat(result.devices().stream().map(IseImportTest::describe))
        .containsExactly(
            "core-1 192.0.2.1 [192.0.2.2] nxos east [location.asia, location.asia.osaka, device-type.switch] tacacs-secret-of-core",
            "branches 198.51.100.0/24 null iosxr west [device-type.router] 0123",
            "stack-192.0.2.8-31 192.0.2.8/31 null ios east [location.asia] only-radius",
            "stack-192.0.2.10 192.0.2.10 null ios east [location.asia] only-radius",
            "hidden 192.0.2.20 null ios west [] null");
    assertThat(result.gaps())
        .extracting(it -> it.place().line())
        .containsExactly(1, 2, 4, 5, 6, 7, 8);
    assertThat(Imported.applied(result).devices().values()).hasSize(5);
  }

  @Test
  void aSpreadsheetsFormsReadTheSame() {
    String saved = DEVICES.replace("\n", "\r\n");
    List<byte[]> forms =
        List.of(
            ("\uFEFF" + saved).getBytes(UTF_8),
            ("sep=;\r\n" + saved.replace(',', ';') + ";;;;;;;\r\n").getBytes(UTF_8),
            ("\uFEFF" + saved.replace(',', '\t')).getBytes(UTF_16LE),
            saved.replace("Hall", "Büro").getBytes(ISO_8859_1));

    assertThat(forms)
        .allSatisfy(
            it ->
                assertThat(translated(Source.of("f.csv", it)).devices())
                    .isEqualTo(translated(new Source("f.csv", DEVICES)).devices()));
  }

  @Test
  void aBadRowIsNamedByItsLine() {
    Map.of(
            DEVICES.replace("198.51.100.0/24", "198.51.100"), "f.csv:3: An address is",
            DEVICES.substring(0, DEVICES.length() - 9), "f.csv:8: This row has fewer cells",
            DEVICES.replace("Stack,", "Stack,,"), "f.csv:4: This row has more cells",
            DEVICES.replace("Hidden", "\"Hidden"), "f.csv:5: From about here",
            DEVICES.replace("0123", "01\uFFFD3"), "f.csv:3: This is not UTF-8")
        .forEach(
            (text, error) ->
                assertThatThrownBy(() -> translated(new Source("f.csv", text)))
                    .hasMessageStartingWith(error));
  }

  @Test
  void aCommandSetJudgesWordByWord() {
    Map<String, Role> roles =
        Imported.applied(translated(Imported.resource("sets.json"))).policy().roles();
    Rights desk = rightsOf(roles.get("old-help-desk"));

    assertThat(List.of("show", "SHOW ip route run", "shutdown", "clear counters Gig0/1 more"))
        .allMatch(desk::permits);
    assertThat(
            List.of("show running-config all", "clear counters", "clear countersX Gig0", "do show"))
        .noneMatch(desk::permits);
    assertThat(requireNonNull(roles.get("old-most")).vetoes()).hasSize(1);
    assertThat(rightsOf(roles.get("old-most")).permits("reload in 5")).isFalse();
    assertThat(rightsOf(roles.get("old-most")).permits("write erase")).isTrue();
    assertThat(requireNonNull(roles.get("old-profile-admin")).privilege()).isEqualTo(15);
  }

  @Test
  void aDenysWildcardReachesPastItsWordAndAPermitsDoesNot() {
    String table = "Name,Commands\nS,DENY:show:.*secret.*;PERMIT:show:;PERMIT:ping:1.*9 [^ ]+\n";

    Rights set =
        rightsOf(
            Imported.applied(translated(new Source("f", table))).policy().roles().get("old-s"));

    assertThat(List.of("show run", "ping 19 x")).allMatch(set::permits);
    assertThat(List.of("show run | include secret", "ping 1 9 x")).noneMatch(set::permits);
  }

  @Test
  void aDenyWhoseLastArgumentsMayBeEmptyHoldsWithoutThem() {
    String table = "Name,Commands\nS,DENY:clear:counters [a-z]* ^.?$;PERMIT:clear:\n";

    Rights set =
        rightsOf(
            Imported.applied(translated(new Source("f", table))).policy().roles().get("old-s"));

    assertThat(List.of("clear counters", "clear counters all")).noneMatch(set::permits);
    assertThat(set.permits("clear line 3")).isTrue();
  }

  @Test
  void noSpellingOrSeparatorHidesADenyInTheLineBefore() {
    String header = "Name,Permit Unmatched,Commands\nS,true,";
    Translation spelt = translated(new Source("f", header + "Permit:show:;DenyAlways:reload:"));

    assertThat(rightsOf(Imported.applied(spelt).policy().roles().get("old-s")).permits("reload"))
        .isFalse();
    assertThatThrownBy(() -> translated(new Source("f", header + "PERMIT:show:run&DENY:reload:")))
        .hasMessageStartingWith("f:2: Expected commands");
  }

  @Test
  void terraformAndATableSayWhatTheApiDoes() {
    List<RoleSpec> roles = translated(Imported.resource("sets.json")).roles();
    String table =
        """
        Name:String(32):Required,Permit Unmatched:Boolean(true|false),Commands
        Help Desk,FALSE,DENY:show:run;PERMIT:sh*:;PERMIT:clear:counters Gig.*
        Most,TRUE,DENY_ALWAYS:relo??:*
        """;

    Translation terraform = translated(Imported.resource("sets.tf"));

    assertThat(terraform.roles()).isEqualTo(roles);
    assertThat(Imported.gapsOf(terraform))
        .contains("37 This is left out, since only Terraform can work it out.");
    assertThat(translated(new Source("f.csv", table)).roles()).isEqualTo(roles.subList(0, 2));
  }

  private static Rights rightsOf(Role role) {
    return Rights.of(role, requireNonNull(Platforms.SHIPPED.get("ios")));
  }

  private static String describe(DeviceSpec it) {
    return "%s %s %s %s %s %s %s"
        .formatted(
            it.name(),
            it.address(),
            it.otherAddresses(),
            it.platform(),
            it.region(),
            it.groups(),
            it.secret());
  }

  private static Translation translated(Source file) {
    return IseImport.of(
        List.of(file),
        new Choices(
            Map.of("*", "west", "Asia", "east"),
            Map.of("*", "ios", "Router", "iosxr"),
            List.of(),
            "old"));
  }
}
