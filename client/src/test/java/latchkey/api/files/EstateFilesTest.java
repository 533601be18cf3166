package latchkey.api.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import latchkey.api.ChangesRequest;
import latchkey.api.DeviceSpec;
import latchkey.api.GrantSpec;
import latchkey.api.Problem.Flaw;
import latchkey.api.RoleSpec;
import latchkey.api.Slugs;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EstateFilesTest {
  private static final String CSV =
      """
      name,address,platform,region,groups,secret
      r1,192.0.2.1,ios,west,core edge,0123
      """;
  private static final DeviceSpec R1 =
      DeviceSpec.of("r1", "192.0.2.1", "ios", "west", List.of("core", "edge"), "0123");

  @TempDir Path dir;
  private Import how = Import.PLAIN;

  @Test
  void ourOwnCsvSkipsOtherColumnsAndLeavesAMisspeltPlatformToBeRefused() throws IOException {
    String wider = CSV.replace("secret", "secret,tags,role,site").replace("0123", "0123,a,b,c");

    assertThat(request("a.csv", wider).devices()).containsExactly(merging(R1));
    assertThat(request("a.csv", CSV.replace("ios", "Cisco IOS 15.2")).devices())
        .containsExactly(merging(R1));
    assertThat(request("a.csv", CSV.replace("ios", "ios-swich")).devices())
        .extracting(DeviceSpec::platform)
        .containsExactly("ios-swich");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"groups,secret\nr1,192.0.2.1,9f2c\n", "secret,groups\nr1,192.0.2.1,,9f2c,\n"})
  void aRowWhoseCellsMayHaveShiftedIsRefused(String rest) throws IOException {
    assertThat(errors("a.csv", "name,address," + rest))
        .singleElement()
        .asString()
        .contains("cells than the header")
        .doesNotContain("9f2c");
  }

  @Test
  void whatIsGivenForTheRestOfAnExportLeavesOurOwnRowsAlone() throws IOException {
    how = new Import(Map.of("*", "east"), Map.of("*", "eos"), List::of, Set.of(), _ -> {});

    assertThat(request("a.csv", CSV).devices()).containsExactly(merging(R1));
    assertThat(request("a.csv", "name,address\nr1,192.0.2.1\n").devices().getFirst())
        .extracting(DeviceSpec::region, DeviceSpec::platform)
        .containsOnlyNulls();
    assertThat(request("a.csv", CSV.replace("west", "")).devices().getFirst().region())
        .isEqualTo("east");
  }

  @Test
  void aSpaceOfAnyKindPartsGroups() throws IOException {
    assertThat(request("a.csv", CSV.replace("core edge", "\u202fcore\u00a0edge")).devices())
        .containsExactly(merging(R1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"group", "gruops", "upstreams", "other_address"})
  void aMisspeltColumnIsRefused(String column) throws IOException {
    assertThat(errors("a.csv", CSV.replace("groups", column)))
        .singleElement()
        .asString()
        .startsWith("a.csv:1: There is no column");
  }

  @Test
  void anyOtherColumnThatIsNotReadIsNamed() throws IOException {
    assertThat(read("a.csv", CSV.replace("groups", "teams").getBytes(UTF_8)).skips())
        .containsExactly("Skipped the column 'teams', which is no field.");
    assertThat(read("a.csv", CSV.replace("groups", "группы").getBytes(UTF_8)).skips())
        .containsExactly("Skipped the column 'группы', which is no field.");
  }

  @Test
  void aSiteThatGivesTheRegionIsNotCalledSkipped() throws IOException {
    String bySite = CSV.replace("region", "site").replace("west", "Hall A");
    how = new Import(Map.of("Hall A", "west"), Map.of(), List::of, Set.of(), _ -> {});

    assertThat(request("a.csv", bySite).devices()).containsExactly(merging(R1));
    assertThat(read("a.csv", bySite.getBytes(UTF_8)).skips()).isEmpty();
  }

  @Test
  void exportedRowsThatClashAreSkippedAndSpared() throws IOException {
    String export =
        """
        Name,Site,Platform,Region,IP Address
        Core 1,A,ios,West,192.0.2.1/24
        CORE-1,B,ios,West,192.0.2.2/24
        cpe-a,A,ios,West,2001:db8::1/64
        cpe-b,B,ios,West,2001:DB8:0::1/48
        twice,A,ios,West,192.0.2.3/24
        twice,A,ios,West,192.0.2.3/24
        good,A,ios,West,192.0.2.4/24
        """;

    ChangesRequest request = request("a.csv", export);

    assertThat(request.devices()).extracting(DeviceSpec::name).containsExactly("twice", "good");
    assertThat(request.skippedDevices()).containsExactly("core-1", "CORE-1", "cpe-a", "cpe-b");
    assertThat(read("a.csv", export.getBytes(UTF_8)).skips())
        .hasSize(2)
        .contains("Skipped 2 rows with the same name, core-1.");
  }

  @Test
  void onlyAnExportedRowGivesWayToAStoredDevice() throws IOException {
    String export = "Name,Platform,Region,IP Address\na,ios,West,192.0.2.1\nb,ios,West,192.0.2.2\n";
    var taken = new Flaw("/devices/0", Flaw.TAKEN_ADDRESS + "old.");
    EstateFiles files = read("a.csv", export.getBytes(UTF_8));

    assertThat(read("b.csv", CSV.getBytes(UTF_8)).skipTakenAddresses(List.of(taken))).isEmpty();
    assertThat(files.skipTakenAddresses(List.of(taken, new Flaw("/devices/1", "No.")))).isEmpty();
    assertThat(files.skipTakenAddresses(List.of(taken)))
        .singleElement()
        .asString()
        .endsWith("a.csv:2: Its address stays with the stored device old.");
    ChangesRequest request = files.request("id", false, List.of("devices"), false, null);
    assertThat(request.devices()).extracting(DeviceSpec::name).containsExactly("b");
    assertThat(request.skippedDevices()).containsExactly("a");
  }

  @Test
  void dashesAndSignsMakeNoGroups() throws IOException {
    String export =
        "Name,Platform,Region,IP Address,Role,Tags\nr1,ios,west,192.0.2.1,&mdash;,\"+,a\"";

    assertThat(request("a.csv", export).devices().getFirst().groups()).containsExactly("a");
  }

  @Test
  void aTableThatIsCutShortInsideARowIsRefused() throws IOException {
    String cut = CSV + "r2,192.0.2.2";

    assertThat(errors("a.csv", cut))
        .singleElement()
        .asString()
        .startsWith("a.csv:3: This row has fewer cells");
    assertThat(errors("a.csv", CSV + " ")).isEmpty();
  }

  @Test
  void soIsAnExportThatIsCutInsideItsLastAddress() throws IOException {
    String cut = "Name,Platform,Region,IP Address\nr1,ios,west,192.0.2.1/24\nr2,ios,west,192.0.2.2";

    assertThat(errors("a.csv", cut)).singleElement().asString().contains("cut short");
    assertThat(errors("a.csv", cut + "3/24")).isEmpty();
    assertThat(errors("a.csv", cut + "\n")).isEmpty();
  }

  @Test
  void soIsATableWhoseLastGroupOrSecretLooksLikeHalfOfThoseAbove() throws IOException {
    String tags =
        "Name,Platform,Region,IP Address,Tags\nr1,ios,west,192.0.2.1/24,core-restricted\nr2,ios,west,192.0.2.2/24,";
    String secrets = CSV + "r2,192.0.2.2,ios,west,core,4567\nr3,192.0.2.3,ios,west,core,";

    assertThat(errors("a.csv", tags + "core")).singleElement().asString().contains("cut short");
    assertThat(errors("a.csv", tags + "core\n")).isEmpty();
    assertThat(errors("a.csv", secrets + "890"))
        .singleElement()
        .asString()
        .contains("cut short")
        .doesNotContain("890");
  }

  @Test
  void aColumnWithNoHeadingIsNamedIfItHasAValue() throws IOException {
    String wider = CSV.replace("secret", "secret,,").replace("0123", "0123,,lab");

    assertThat(read("a.csv", wider.getBytes(UTF_8)).unreadColumns)
        .containsExactly("(number 8, with no heading)");
  }

  @Test
  void anyOtherLastRowNeedsNoLineEnd() throws IOException {
    String tags = "Name,Platform,Region,IP Address,Tags\nr1,ios,west,192.0.2.1/24,";

    assertThat(request("a.csv", CSV.strip()).devices()).containsExactly(merging(R1));
    assertThat(errors("a.csv", CSV + "r2,192.0.2.2,ios,west,core,45")).isEmpty();
    assertThat(errors("a.csv", tags)).isEmpty();
    assertThat(errors("a.csv", tags + "core\nr2,ios,west,192.0.2.2/24,core")).isEmpty();
    assertThat(errors("a.csv", "name,platform,region,address\nr1,ios,west,192.0.2.1")).isEmpty();
  }

  @Test
  void aBlankSiteWidensNoWindow() throws IOException {
    String grant = "grants:\n- name: g\n  role: r\n  device_groups:\n  all_device_groups: [core]\n";

    assertThat(errors("a.yaml", grant))
        .singleElement()
        .asString()
        .contains("'device_groups' is blank");
  }

  @Test
  void aJobWhoseLastKeyWasDeletedFromItsFileIsRefused() throws IOException {
    String job = "principals:\n- name: j\n  keys:\n  kind: job\n";

    assertThat(errors("a.yaml", job)).singleElement().asString().startsWith("a.yaml:3: 'keys' has");
    assertThat(errors("a.yaml", job.replace("keys:", "keys: []"))).isEmpty();
    assertThat(errors("a.yaml", job.replace("keys:", "keys: null"))).hasSize(1);
    assertThat(errors("a.yaml", job.replace("keys:", "keys: ~"))).hasSize(1);
    assertThat(errors("a.yaml", "principals: [{name: e, kind: engineer, keys: null}]")).isEmpty();
    assertThat(
            errors(
                "a.json",
                "{\"principals\": [{\"name\": \"j\", \"kind\": \"job\", \"keys\": null}]}"))
        .isEmpty();
  }

  @Test
  void aTagThatNegatesAnotherGivesAnotherGroup() throws IOException {
    String export =
        "Name,Platform,Region,IP Address,Tags\nr1,ios,west,192.0.2.1,\"!pci,~ Lab,!,#a\"";

    assertThat(request("a.csv", export).devices().getFirst().groups())
        .containsExactly("not-pci", "not-lab", "a");
    assertThat(request("a.csv", export.replace("!pci", "!東京")).devices().getFirst().groups())
        .startsWith(Slugs.group("!東京"))
        .doesNotContain(Slugs.group("東京"));
  }

  @Test
  void jsonMayBeIndentedWithTabs() throws IOException {
    String json = "{\n\t\"devices\":\t[{\"secret\": \"a\\\"\tb\",\n\t\t\"name\": \"r1\"}]\n}";

    assertThat(request("a.json", json).devices().getFirst().secret()).isEqualTo("a\"\tb");
  }

  @Test
  void yamlGivesEveryList() throws IOException {
    ChangesRequest request =
        request(
            "estate.yaml",
            """
            principals:
              - {name: alice, kind: engineer, groups: [noc], admin: true}
            devices:
              - {name: r1, address: 192.0.2.1, platform: ios, region: west, groups: [core, edge], secret: 0123}
            ---
            roles:
              - name: viewer
                privilege: 1
                rules:
                  - deny: show run.*
                  - permit: show .*
            grants:
              - {name: noc, principal_groups: [noc], device_groups: ["*"], role: viewer}
            remove:
              devices: [1.10]
              roles:
            """);

    assertThat(request.principals().getFirst().admin()).isTrue();
    assertThat(request.devices()).containsExactly(R1);
    assertThat(request.roles())
        .containsExactly(
            new RoleSpec(
                "viewer",
                1,
                List.of(RoleSpec.Rule.denying("show run.*"), RoleSpec.Rule.permitting("show .*"))));
    assertThat(request.grants())
        .containsExactly(new GrantSpec("noc", List.of("noc"), List.of("*"), "viewer"));
    assertThat(request.remove().devices()).containsExactly("1.10");
  }

  @Test
  void anchorsAndMergesAreFollowed() throws IOException {
    ChangesRequest request =
        request(
            "estate.yaml",
            """
            devices:
              - &first {name: r0, address: 192.0.2.0, platform: ios, region: west, groups: [core, edge], secret: &s 0123}
              - {<<: *first, name: r1, address: 192.0.2.1, secret: *s}
            """);
    assertThat(request.devices().getLast()).isEqualTo(R1);
  }

  @Test
  void everyMisshapenRecordIsReportedWithItsLine() throws IOException {
    assertThat(
            errors(
                "a.yaml",
                """
            roles:
              - name: a
                privilege: high
              - name: b
                rule: []
            principals:
              - alice
              - {name: bob, groups: noc}
            device: []
            """))
        .containsExactly(
            "a.yaml:3: 'privilege' must be a whole number.",
            "a.yaml:5: There is no field 'rule' here. The fields are attributes, name, privilege, rules, verbatim.",
            "a.yaml:7: A principal is a set of named fields, such as 'name: ...'.",
            "a.yaml:8: 'groups' must be a list.",
            "a.yaml:9: There is no list 'device'. Use principals, devices, roles, grants, platforms and upstreams, or remove.");
  }

  @Test
  void aSyntaxErrorDoesNotQuoteTheSecretOnItsLine() throws IOException {
    assertThat(errors("a.yaml", "devices:\n  - secret: hunter2: oops\n"))
        .singleElement()
        .asString()
        .startsWith("a.yaml:2: This is not valid YAML")
        .doesNotContain("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "devices:\n  - {name: a, secret:Zq7Zq7}",
        "devices:\n  - {name: a, secret Zq7Zq7}",
        "devices:\n  - {name: a, secret: x,Zqzqzq}",
        "devices:\n  - {name: a, secret:Zq}",
        "devices:\n  - {Zq7: a, Zq7: b}",
        "Zq7: x",
        "remove: {Zq7: []}",
        "devices:\n  - secret: !Zq7!x y",
        "devices:\n  - secret: *Zq7",
        "devices:\n  - secret: \"\\xZq7\"",
        "devices:\n  - secret: \"a\\Zq\"",
        "devices:\n  - secret: |Zq7",
        "devices:\n  - secret: !%Zq7",
        "devices:\n  - secret: @Zq7",
        "devices:\n  - secret: [Zq7]",
        "devices:\n  - secret: {Zq7: a}",
        "devices:\n  - {name: a, disconnect_port: Zq7}",
        "%YAML Zq7"
      })
  void noSlipOfPunctuationGetsASecretQuoted(String text) throws IOException {
    assertThat(errors("a.yaml", text))
        .isNotEmpty()
        .noneMatch(error -> error.contains("Z") || error.contains("@"));
  }

  @Test
  void aMissingDashDoesNotMergeTwoRecords() throws IOException {
    assertThat(errors("a.yaml", "roles:\n  - name: a\n    name: b\n"))
        .containsExactly("a.yaml:3: 'name' is given twice. Is a '- ' missing before it?");
  }

  @Test
  void csvReadsTheSameHoweverASpreadsheetSavesIt() throws IOException {
    for (String text :
        List.of(
            CSV,
            "\uFEFF" + CSV.replace("\n", "\r\n"),
            CSV.replace(',', ';'),
            CSV.replace(',', '\t'),
            CSV.replace(",", " , "),
            "sep=,\nInventory, spring,,,,\n\n" + CSV + ",,,,,\n\n",
            CSV.replace("name,address", "Name,\"ADDRESS\"")
                .replace("core edge", "\"core, edge\""))) {
      assertThat(request("a.csv", text).devices()).as(text).containsExactly(merging(R1));
    }
    assertThat(
            read("a.csv", CSV.getBytes(UTF_16))
                .request("id", false, List.of("devices"), false, null)
                .devices())
        .containsExactly(merging(R1));
  }

  @Test
  void noFallbackIsAColumnAndAField() throws IOException {
    String csv =
        "name,address,platform,region,groups,secret,No fallback\nr1,192.0.2.1,ios,west,core edge,0123,Yes\n";
    String yaml =
        "devices: [{name: r1, address: 192.0.2.1, platform: ios, region: west, groups: [core, edge], secret: '0123', no_fallback: true}]";

    assertThat(request("a.csv", csv).devices()).containsExactly(merging(R1).withNoFallback(true));
    assertThat(request("a.yaml", yaml).devices()).containsExactly(R1.withNoFallback(true));
  }

  @Test
  void aNetBoxExportGivesHostsNotSubnets() throws IOException {
    assertThat(
            request(
                    "netbox.csv",
                    """
            Name,Status,Site,Role,Manufacturer,Platform,Region,IP Address,Tags
            r1,Active,São Paulo (1),Core Router,Cisco,Cisco IOS-XE,West,192.0.2.1/24,"PCI scope,gold"
            """)
                .devices())
        .containsExactly(
            merging(
                DeviceSpec.of(
                    "r1",
                    "192.0.2.1",
                    "ios",
                    "west",
                    List.of("pci-scope", "gold", "role-core-router", "site-sao-paulo-1"),
                    null)));
  }

  @Test
  void exportedRowsThatAreNoManagedDeviceAreSkippedCountedAndSpared() throws IOException {
    String export =
        """
        Name,Status,Site,Platform,Region,IP Address
        Core 1/a,Active,Hall A,Cisco IOS 15.2,West,192.0.2.1/24
        panel-1,Active,Hall A,,West,
        panel-2,Active,Hall A,—,West,—
        ,Active,Hall A,,West,
        r2,Planned,Hall A,Junos OS,West,192.0.2.2/24
        fw1,Active,Hall A,Acme OS,West,192.0.2.3/24
        """;

    ChangesRequest request = request("a.csv", export);

    assertThat(request.devices()).extracting(DeviceSpec::name).containsExactly("core-1-a");
    assertThat(request.skippedDevices()).containsExactly("panel-1", "panel-2", "r2", "fw1");
    assertThat(read("a.csv", export.getBytes(UTF_8)).skips())
        .containsExactly(
            "Skipped 2 rows with no address.",
            "Skipped 1 row with no name.",
            "Skipped 1 row whose status is planned (see --status).",
            "Skipped 1 row of the unknown platform acme-os (see --platform).");

    how =
        new Import(
            Map.of(), Map.of("acme-os", "linux"), List::of, Set.of("Active", "Planned"), _ -> {});
    assertThat(request("a.csv", export).devices())
        .extracting(DeviceSpec::platform)
        .containsExactly("ios", "junos", "linux");
  }

  @ParameterizedTest
  @CsvSource({
    "cisco.ios.ios, ios",
    "Cisco IOS-XE 17.9, ios",
    "IOS15, ios",
    "Cisco IOS XR 7, iosxr",
    "cisco_xr, iosxr",
    "CiscoIOSXR, iosxr",
    "Nexus, nxos",
    "cisco_nxos, nxos",
    "Cisco NX-OS, nxos",
    "Arista vEOS, eos",
    "Juniper Junos OS Evolved, junos",
    "Ubuntu Linux 20.04, linux",
    "Enterprise SONiC, linux",
    "SonicWall SonicOS,",
    "Nokia SR OS 22.7, sros",
    "nokia_sros, sros",
    "Nokia SR Linux,",
    "huawei_vrpv8, vrp",
    "Huawei VRP 8, vrp",
    "cisco.asa.asa, asa",
    "ArubaOS-CX, aoscx",
    "FortiOS, fortios",
    "paloalto_panos, panos",
    "F5 BIG-IP 17, bigip",
    "Cisco IOS XRd, iosxr",
    "Junos 12.3 (EOS), junos",
    "Arista 7050 (EOS), eos",
    "Junos or EOS,",
    "Cisco IOS 15.2 (Catalyst 2960-XR),",
    "Apple iOS,",
    "Enterasys EOS,",
    "Cisco IOS eXR, iosxr",
    "Juniper ScreenOS,"
  })
  void aPlatformIsKnownByItsUsualNames(String name, @Nullable String platform) {
    assertThat(Import.PLAIN.platformOf(name, true, _ -> false))
        .isEqualTo(Optional.ofNullable(platform));
  }

  @Test
  void anOwnPlatformIsNotTakenForTheShippedOneInItsName() throws IOException {
    how = new Import(Map.of(), Map.of(), () -> List.of("ios-switch"), Set.of(), _ -> {});
    Path yaml = Files.writeString(dir.resolve("z.yaml"), "platforms: [{name: Acme-OS, like: eos}]");
    String rows = "\nr1,192.0.2.1,ios-switch\nr2,192.0.2.2,Acme OS\nr3,192.0.2.3,ios-xe\n";
    for (String header : List.of("name,address,platform", "Name,IP Address,Platform")) {
      Path table = Files.writeString(dir.resolve("a.csv"), header + rows);

      assertThat(
              EstateFiles.read(List.of(table, yaml), how)
                  .request("id", false, List.of(), false, null)
                  .devices())
          .extracting(DeviceSpec::platform)
          .containsExactly("ios-switch", "acme-os", "ios");
    }
  }

  @Test
  void placesInAnyScriptMapToRegionsAndMakeDistinctGroups() throws IOException {
    String export =
        """
        Name,Site,Platform,Region,IP Address
        r1,Łódź,ios,Springfield,192.0.2.1/24
        r2,東京1,ios,Springfield,192.0.2.2/24
        r3,大阪1,ios,Kansai,192.0.2.3/24
        """;
    assertThat(
            read("a.csv", export.getBytes(UTF_8))
                .locate(new Flaw("/devices/0", "A region is one of west.")))
        .endsWith("--place springfield=REGION.");

    var regions = Map.of("Springfield", "west", "東京1", "east", "*", "central");
    how = new Import(regions, Map.of(), List::of, Set.of(), _ -> {});
    List<DeviceSpec> devices = request("a.csv", export).devices();

    assertThat(devices).extracting(DeviceSpec::region).containsExactly("west", "east", "central");
    assertThat(devices.stream().map(it -> it.groups().getFirst()))
        .startsWith("site-lodz", Slugs.group("site-東京1"))
        .allMatch(group -> group.matches("site-[a-z0-9-]+"))
        .doesNotHaveDuplicates();
  }

  @Test
  void aDualStackDeviceHasBothAddresses() throws IOException {
    String export =
        """
        Name,Platform,Region,IP Address,IPv4 Address,IPv6 Address
        r1,ios,west,2001:db8::1/64,192.0.2.1/24,2001:db8::1/64
        """;

    DeviceSpec device = request("a.csv", export).devices().getFirst();

    assertThat(device.address()).isEqualTo("2001:db8::1");
    assertThat(device.otherAddresses()).containsExactly("192.0.2.1");
  }

  @Test
  void csvThatCannotBeReadSaysWhy() throws IOException {
    assertThat(errors("a.csv", "host,ip\nr1,192.0.2.1\n"))
        .singleElement()
        .asString()
        .contains("No header row");
    assertThat(errors("a.csv", CSV + "r2,192.0.2.2,ios,west,core,edge,0123\n"))
        .singleElement()
        .asString()
        .startsWith("a.csv:3: This row has more cells");
    assertThat(errors("a.csv", CSV + "r2,\"192.0.2.2\n"))
        .singleElement()
        .asString()
        .startsWith("a.csv:3:")
        .contains("quote");
    assertThat(read("a.csv", CSV.replace("0123", "clé secrète").getBytes(ISO_8859_1)).errors())
        .singleElement()
        .asString()
        .contains("UTF-8");
  }

  @Test
  void aFileWithNoRecordsIsAnError() throws IOException {
    assertThat(errors("a.yaml", "")).containsExactly("a.yaml: The file holds no records.");
    assertThat(errors("a.csv", "name,address\n"))
        .containsExactly("a.csv: The file holds no records.");
  }

  @Test
  void aServersFindingIsTracedToItsLines() throws IOException {
    EstateFiles files = read("a.csv", (CSV + "\n" + "r1,192.0.2.2,ios,west,,x\n").getBytes(UTF_8));
    Path file = dir.resolve("a.csv");
    assertThat(files.locate(new Flaw("/devices/1", "The device r1 is also at /devices/0.")))
        .isEqualTo(file + ":4: The device r1 is also at " + file + ":2.");
  }

  private ChangesRequest request(String name, String text) throws IOException {
    EstateFiles files = read(name, text.getBytes(UTF_8));
    assertThat(files.errors()).as(text).isEmpty();
    return files.request("id", false, List.of("devices"), false, null);
  }

  private List<String> errors(String name, String text) throws IOException {
    return read(name, text.getBytes(UTF_8)).errors().stream()
        .map(error -> error.replace(dir + "/", ""))
        .toList();
  }

  private EstateFiles read(String name, byte[] bytes) throws IOException {
    return EstateFiles.read(List.of(Files.write(dir.resolve(name), bytes)), how);
  }

  private static DeviceSpec merging(DeviceSpec it) {
    return new DeviceSpec(
        it.name(),
        it.address(),
        it.platform(),
        it.region(),
        it.groups(),
        it.secret(),
        null,
        null,
        null,
        null,
        null,
        null,
        true,
        null,
        null,
        null);
  }
}
