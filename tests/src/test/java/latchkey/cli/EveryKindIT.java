package latchkey.cli;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import latchkey.cli.KindCase.Desk;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.config.LabFile;
import latchkey.feed.Eras;
import latchkey.lab.Folders;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.Reinstalled;
import latchkey.lab.demo.TestFleet;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every {@link Kind} of change follows the same rules. A new kind fails here until it is listed.
 */
class EveryKindIT {
  /** Requests that make no record or lock, and the tests of their own rules. */
  private static final Map<String, String> OTHERS =
      Map.ofEntries(
          entry("/v1/sign-ins", "simulation.CodesTest"),
          entry("/v1/sso/attempts", "simulation.SingleSignOnTest"),
          entry("/v1/sso/proofs", "simulation.SingleSignOnTest"),
          entry("/v1/emergency/challenges", "simulation.EmergencyTest"),
          entry("/v1/emergency/sign-ins", "simulation.EmergencyTest"),
          entry("/v1/emergency/extensions", "simulation.EmergencyTest"),
          entry("/v1/invitations", "simulation.EnrolmentTest"),
          entry("/v1/enrolments", "simulation.EnrolmentTest"),
          entry("/v1/tokens", "simulation.TokensTest"),
          entry("/v1/reverts", "interop.TryAndUndoIT"),
          entry("/v1/reseals", "cli.MaintenanceIT"),
          entry("/v1/upgrades", "cli.UpgradeIT"),
          entry("/v1/backups", "cli.RestoreIT"),
          entry("/v1/growths", "simulation.GrowthTest"),
          entry("/v1/drains", "simulation.DrainsAndRestoresTest"),
          entry("/v1/closed-lines", "simulation.LinesTest"),
          entry("/v1/explanations", "cli.ChangeWindowsIT"));

  private static final Duration LATE = Duration.ofMillis(2500);

  @TempDir Path dir;

  @Test
  void noRequestOfTheApiIsLeftOut() throws Exception {
    var covered = new HashSet<>(OTHERS.keySet());
    Kind.all().forEach(kind -> covered.add(kind.step().path()));
    var posts =
        Pattern.compile("(?m)^  (/\\S+):\\n(?:    .*\\n)*?    post:")
            .matcher(Files.readString(Path.of("docs/openapi.yaml")));

    assertThat(posts.results().map(it -> it.group(1))).hasSameElementsAs(covered);
    for (String test : OTHERS.values()) {
      assertThat(getClass().getResource("/latchkey/" + test.replace('.', '/') + ".class"))
          .as(test)
          .isNotNull();
    }
  }

  @Test
  void eachIsGuardedRecordedAndKept() throws Exception {
    try (Lab lab = Lab.up(dir, new LabOptions().servers(1));
        var transport = new HttpsTransport(Path.of(lab.file().ca()), 1)) {
      var operator = new Operator(lab, dir);
      Desk desk = Desk.at(transport, lab.file(), "west");
      aLateCopyUndoesNothing(desk);
      var made = new ArrayList<>(casesAt(desk));
      noOtherRightIsEnough(made, desk);
      saveOnceWithARecord(made, desk);

      Path export =
          Files.writeString(dir.resolve("export.yaml"), operator.run("export", "--lab", dir));
      assertThat(operator.run("apply", export, "--dry-run", "--lab", dir))
          .contains("0 added, 0 changed, 0 removed");
      made.stream()
          .filter(it -> it.kind.name().startsWith("put-"))
          .forEach(it -> assertThat(export).content().containsPattern("name\"?: \"?" + it + "\\b"));

      Path backup = dir.resolve("latchkey.backup");
      operator.run("backup", backup, "--lab", dir);
      List<KindCase> afterTheBackup = casesAt(desk);
      saveOnceWithARecord(afterTheBackup, desk);
      made.addAll(afterTheBackup);
      operator.restoreDirectory(backup, dir.resolve("restored"));
      awaitEverywhere(made, transport, lab);

      override(lab, transport);
      operator.run("status", "--lab", dir, "--wait", 120);
      awaitEverywhere(made, transport, lab);
    }
  }

  @Test
  void twoReleasesAgreeOnEach() throws Exception {
    EarlierRelease.V0_6_0.run("lab", "up", "--dir", dir, "--brief", "--servers", 1);
    try (Lab lab = Lab.open(dir);
        var transport = new HttpsTransport(Path.of(lab.file().ca()), 1)) {
      LabFile.Region west = lab.file().region("west");
      new Operator(lab, dir)
          .restart(
              List.of(
                  west.directory().id(),
                  west.stores().getFirst().id(),
                  west.servers().getFirst().id()),
              ids -> Reinstalled.start(dir, ids));

      for (String region : List.of("west", "east")) {
        Desk desk = Desk.at(transport, lab.file(), region);
        List<KindCase> made = Kind.ofLevel6().stream().map(it -> new KindCase(it, desk)).toList();
        saveOnceWithARecord(made, desk);
        awaitEverywhere(made, transport, lab);
        noNewerKindIsTaken(desk);
      }
    }
  }

  /** Each of these would lose a field on its way to a member of the older release. */
  private static void noNewerKindIsTaken(Desk desk) {
    for (Kind kind : Kind.all()) {
      if (!Kind.ofLevel6().contains(kind)
          && Kind.ofLevel6().stream()
              .anyMatch(it -> kind.before().stream().allMatch(it.step()::equals))) {
        var it = new KindCase(kind, desk);
        assertThat(it.send(kind.step(), "id-" + it, System.nanoTime()).status())
            .as("%s", it)
            .isEqualTo(400);
      }
    }
  }

  private static List<KindCase> casesAt(Desk desk) {
    return Kind.all().stream().map(kind -> new KindCase(kind, desk)).toList();
  }

  private static void aLateCopyUndoesNothing(Desk desk) throws InterruptedException {
    List<KindCase> cases = casesAt(desk);
    Thread.sleep(LATE);
    long sentNanos = System.nanoTime();
    Thread.sleep(LATE);
    desk.job("somebody-else", "");
    for (KindCase it : cases.stream().filter(each -> each.kind.undo().isEmpty()).toList()) {
      it.send(it.kind.step(), Client.newRequestId(), sentNanos).saved();
      it.awaitAt(desk);
    }
    for (KindCase it : cases.stream().filter(each -> !each.kind.undo().isEmpty()).toList()) {
      it.save(it.kind.step());
      it.kind.undo().forEach(it::save);
      assertThat(it.send(it.kind.step(), Client.newRequestId(), sentNanos).status())
          .as("a late %s", it)
          .isEqualTo(409);
      assertThat(it.holdsAt(desk)).as("a late %s", it).isFalse();
    }
  }

  private static void noOtherRightIsEnough(List<KindCase> cases, Desk desk) {
    var jobs = new HashMap<String, String>();
    var refused = new ArrayList<String>();
    for (KindCase it : cases) {
      for (String right : it.kind.otherRights().toList()) {
        String job = jobs.computeIfAbsent(right, _ -> desk.job("only-" + right, right));
        refused.add(it + "-by-" + right);
        assertThat(it.sendAs(job, it.kind.step(), refused.getLast(), System.nanoTime()).status())
            .as(refused.getLast())
            .isEqualTo(403);
      }
      assertThat(it.holdsAt(desk)).as("a refused %s", it).isFalse();
    }
    Patience.await(
        TestFleet.PATIENCE,
        () ->
            Pattern.compile("'sign_in':'[^']*:only-")
                    .matcher(desk.read("/v1/audit?outcome=not_ok&limit=10000"))
                    .results()
                    .count()
                == refused.size(),
        () ->
            "not each of "
                + refused.size()
                + " refusals has one record: "
                + desk.read("/v1/audit?outcome=not_ok&limit=10000"));
  }

  private static void saveOnceWithARecord(List<KindCase> cases, Desk desk) {
    for (KindCase it : cases) {
      var index = it.send(it.kind.step(), "id-" + it, System.nanoTime()).saved().path("index");
      assertThat(
              it.send(it.kind.step(), "id-" + it, System.nanoTime())
                  .saved()
                  .path("index")
                  .toString())
          .as("a retry of %s", it)
          .isEqualTo(index.toString());
      it.awaitAt(desk);
    }
    var records = new StringBuilder();
    for (String event : List.of("edit", "mark", "local_lock", "close_name")) {
      records.append(desk.read("/v1/audit?limit=10000&event=" + event));
    }
    assertThat(cases).allMatch(it -> records.indexOf("'request_id':'id-" + it + "'") >= 0);
  }

  private static void awaitEverywhere(List<KindCase> cases, HttpsTransport transport, Lab lab) {
    for (String region : Lab.REGIONS) {
      Desk desk = Desk.at(transport, lab.file(), region);
      cases.forEach(it -> it.awaitAt(desk));
    }
  }

  /** Two of the directory's three disks are lost. */
  private void override(Lab lab, HttpsTransport transport) throws Exception {
    LongSupplier oldestEra =
        () ->
            lab.file().servers().stream()
                .map(it -> new Client(transport, List.of(URI.create(it.api()))))
                .mapToLong(it -> Eras.of(it.status().join().markIndex()))
                .min()
                .orElseThrow();
    long era = oldestEra.getAsLong();
    List<String> ids = lab.file().regions().stream().map(it -> it.directory().id()).toList();
    lab.kill(ids, true);
    ids.subList(1, 3).forEach(id -> Folders.delete(dir.resolve(id).resolve("data")));
    lab.start(ids.subList(1, 3));
    Reinstalled.start(dir, ids.subList(0, 1), "--override-floor", "two disks are lost");
    Patience.await(TestFleet.PATIENCE, () -> oldestEra.getAsLong() > era, () -> "no new era");
  }
}
