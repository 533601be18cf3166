package latchkey.audit.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import latchkey.audit.Batch;
import latchkey.audit.EndedRuns;
import latchkey.audit.Ranges;
import latchkey.audit.Stored;
import latchkey.audit.VariedRecords;
import latchkey.link.Authority;
import latchkey.link.CertifiedKey;
import latchkey.link.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code audit verify} names, and what it does not take for tampering. */
class VerificationTest {
  private static final Authority AUTHORITY = Authority.create("test");
  private static final Identity SERVER = new Identity("s", Identity.Kind.SERVER, "west");
  private static final Identity MEMBER = new Identity("m", Identity.Kind.STORE, "west");
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @TempDir Path dir;
  private final ManualLoop loop = new ManualLoop();
  private CertifiedKey key = AUTHORITY.issue(SERVER);
  private Optional<Duration> retention = Optional.empty();
  private boolean refuses;

  /** What every copy has. */
  private final List<String> lines = new ArrayList<>();

  private final class Run {
    final String name;
    final VariedRecords varied = new VariedRecords(1, 10, 0);
    final Notary notary;
    long seq;

    Run(String name) {
      this.name = name;
      var signer = new Signer(() -> key, () -> 7, retention, Runnable::run);
      notary =
          new Notary(
              "s",
              name,
              loop,
              signer,
              VerificationTest.this::nowMs,
              fields -> keep(List.of(new VariedRecords.Event(0, Checkpoint.EVENT, fields))));
    }

    Run write(int records) {
      for (int left = records; left > 0; left -= 100) {
        notary.open();
        var events = new ArrayList<VariedRecords.Event>();
        while (events.size() < Math.min(100, left)) {
          events.add(varied.next());
        }
        notary.wrote(keep(events));
        pass(10);
      }
      return this;
    }

    void stop() {
      var closed = notary.close();
      pass(10);
      assertThat(closed).isCompleted();
    }

    Notary.Written keep(List<VariedRecords.Event> events) {
      List<String> more =
          events.stream()
              .map(it -> new VariedRecords.Event(nowMs(), it.name(), it.fields()))
              .map(it -> it.line("s", name, ++seq))
              .toList();
      lines.addAll(refuses ? more.subList(0, more.size() / 2) : more);
      return new Notary.Written(
          Batch.of(more.stream().map(Stored::parse).toList()),
          refuses ? failedFuture(new IOException()) : completedFuture(null));
    }
  }

  @Test
  void soundCopiesAreProvedWhereverTheirFilesEnd() throws IOException {
    new Run("a").write(25_000).stop();
    assertThat(lines).allMatch(it -> it.length() < 1950);
    Verification.Verdict verdict = verify(_ -> {});
    assertThat(verdict.findings()).isEmpty();
    assertThat(verdict.proved()).isEqualTo(lines.size() - 1);
  }

  @Test
  void eachKindOfTamperingWithAllCopiesIsNamed() throws IOException {
    new Run("a").write(5000).stop();
    assertThat(
            alarms(all -> all.set(1499, all.get(1499).replace("\"device\":\"", "\"device\":\"x"))))
        .containsExactly("changed s/a/1500");
    assertThat(alarms(all -> all.subList(2999, 3002).clear()))
        .containsExactly("missing s/a/3000-3002");
    assertThat(alarms(all -> Collections.swap(all, 99, 100))).containsOnly("moved s/a/100");
    assertThat(alarms(all -> all.add(renumbered(all.get(7), "a", 5003))))
        .containsOnly("added s/a/5003");
    assertThat(alarms(all -> all.add(renumbered(all.get(7), "a", 10))))
        .containsOnly("changed s/a/10", "moved s/a/10");
    assertThat(alarms(all -> all.add(later(renumbered(all.get(7), "forged", 1)))))
        .containsOnly("added s/forged/1");
    assertThat(alarms(all -> all.add("not a record"))).containsOnly("damaged ");
    assertThat(
            alarms(
                all -> {
                  all.set(9, renumbered(lines.get(10), "a", 10));
                  all.set(10, renumbered(lines.get(9), "a", 11));
                }))
        .containsExactly("changed s/a/2-1025");
  }

  @Test
  void aChangeInOneCopyNamesItsFile() throws IOException {
    new Run("a").write(3000).stop();
    verify(_ -> {});
    Path file = dir.resolve("member/copies/audit-s-a-1.jsonl");
    Files.writeString(
        file,
        Files.readString(file)
            .replace("\"seq\":\"2222\"", "\"x\":\"y\",\"seq\":\"2222\"")
            .replace(",\"run\":\"a\",\"x\":\"y\"", ",\"x\":\"y\",\"run\":\"a\""));
    assertThat(check(null).findings())
        .containsExactly(new Finding(Finding.Kind.CHANGED, "s/a/2222", "in " + file));
  }

  @Test
  void damageInAFolderThatIsGivenTwiceIsNamedOnce() throws IOException {
    new Run("a").write(10).stop();
    verify(all -> all.add("not a record"));
    List<Path> nested = List.of(dir, dir.resolve("member"), dir.resolve("member/copies"));
    var verification = new Verification(nested, List.of(AUTHORITY.certificate()));
    assertThat(verification.run(nowMs()).findings())
        .hasSize(3)
        .containsExactlyInAnyOrderElementsOf(check(null).findings());
  }

  @Test
  void checkpointsCannotBeRemovedOrMadeAgain() throws IOException {
    var run = new Run("a");
    for (int minute = 0; minute < 3; minute++) {
      run.write(10);
      pass(60_000);
    }
    run.stop();
    Path kept =
        Files.write(dir.resolve("export"), lines.stream().map(it -> "<110>1 " + it).toList());
    assertThat(alarms(all -> all.subList(12, 23).clear())).contains("missing s/a/12-22");

    verify(all -> all.subList(12, all.size()).clear());
    assertThat(alarmsOf(check(null))).as("only the export shows a lost end").isEmpty();
    assertThat(alarmsOf(check(kept))).containsExactly("missing s/a/13-34");

    lines.clear();
    new Run("a").write(10).stop(); // as a thief of the key could
    verify(_ -> {});
    assertThat(alarmsOf(check(kept))).contains("changed s/a/1-11");
  }

  @Test
  void aCrashRefusedBatchesARenewedKeyAndAnUpgradeAreNoAlarm() throws IOException {
    lines.add(new VariedRecords.Event(nowMs(), "start").line("s", "old", 1));
    refuses = true;
    Run crashing = new Run("a").write(300);
    refuses = false;
    crashing.write(300);
    pass(59_500);
    refuses = true;
    crashing.write(20_000);
    pass(10_000);
    refuses = false;
    key = AUTHORITY.issue(SERVER);
    crashing.write(50);
    pass(120_000);
    long signed = crashing.seq;
    crashing.write(5);
    new Run("b").write(5).stop();

    assertThat(verify(_ -> {}).findings())
        .filteredOn(it -> it.kind() != Finding.Kind.UNCHECKED)
        .map(it -> it.kind().label() + " " + it.records())
        .containsExactly("unsigned s/a/" + (signed + 1) + "-" + (signed + 5), "unsigned s/old/1");
  }

  @Test
  void aMemberSealsTheEndOfARunThatCrashedOnce() throws Exception {
    new Run("a").write(13_000);
    loop.crash();
    new Run("b").write(5).stop();
    assertThat(findings()).containsExactly("unsigned s/a/9218-9301", "unsigned s/a/9303-13002");
    assertThat(alarms(all -> all.set(12_000, renumbered(all.get(7), "a", 12_001)))).isEmpty();

    seal(MEMBER, "one");
    int sealed = lines.size();
    seal(MEMBER, "one");
    assertThat(lines).hasSize(sealed).allMatch(it -> it.length() < 1950);
    assertThat(findings()).containsExactly("sealed s/a/9218-13002");
    assertThat(verify(_ -> {}).proved()).isEqualTo(13_002 + 6);
    assertThat(alarms(all -> all.set(12_000, renumbered(all.get(7), "a", 12_001))))
        .containsExactly("changed s/a/12001");
    assertThat(alarms(all -> all.subList(12_990, 13_002).clear()))
        .containsExactly("missing s/a/12991-13002");
  }

  @Test
  void onlyAMembersPromptSealCounts() throws Exception {
    new Run("a").write(10);
    loop.crash();
    seal(new Identity("m", Identity.Kind.SERVER, "west"), "forger");
    assertThat(findings()).contains("unsigned s/a/2-11", "changed m/forger/1");

    lines.removeLast();
    seal(MEMBER, "one");
    lines.add(renumbered(lines.get(5), "a", 12));
    pass(60_000);
    seal(MEMBER, "two");
    assertThat(findings()).as("a copy that came late").containsExactly("sealed s/a/1-12");

    lines.add(renumbered(lines.get(5), "a", 13));
    pass(300_000);
    seal(MEMBER, "three");
    assertThat(findings()).containsExactly("sealed s/a/1-12", "unsigned s/a/13");
  }

  @Test
  void aSealOfARunThatWasOnlyPausedChangesNothing() throws Exception {
    Run paused = new Run("a").write(10);
    seal(MEMBER, "one");
    pass(600_000);
    assertThat(findings()).isEmpty();

    paused.write(3);
    loop.crash();
    seal(MEMBER, "two");
    assertThat(findings()).containsExactly("sealed s/a/12-15");
  }

  @Test
  void onlyWhatIsPastTheRetentionMayGo() throws IOException {
    retention = Optional.of(Duration.ofDays(2));
    var run = new Run("a");
    for (int day = 0; day < 4; day++) {
      run.write(10);
      pass(DAY_MS - 60_000);
    }
    run.stop();
    assertThat(alarms(all -> all.subList(0, 5).clear())).isEmpty();
    assertThat(alarms(all -> all.subList(0, 23).clear())).isEmpty();
    assertThat(alarms(all -> all.subList(0, 24).clear())).containsExactly("missing s/a/24");
  }

  @Test
  void aBurstIsSignedAtOnceButATrickleOnlyAboutOnceAMinute() {
    var run = new Run("a").write(10);
    pass(2000);
    assertThat(lines.getLast()).contains("stretches=1:checkpoint:");
    for (int second = 0; second < 3600; second += 3) {
      run.write(1);
      pass(3000);
    }
    assertThat(lines).filteredOn(Checkpoint::isClaimedBy).hasSizeBetween(60, 160);
  }

  @Test
  void anotherAuthoritysSignaturesProveNothing() throws IOException {
    key = Authority.create("test").issue(SERVER);
    new Run("a").write(10).stop();
    assertThat(verify(_ -> {}))
        .isEqualTo(
            new Verification.Verdict(
                0, List.of(new Finding(Finding.Kind.UNTRUSTED, "s/a/2-11", ""))));
  }

  @Test
  void aNewAuthorityInTheMiddleOfARunIsNoAlarm() throws IOException {
    Run run = new Run("a").write(10);
    pass(60_000);
    Authority next = Authority.create("test");
    key = next.issue(SERVER);
    run.write(10).stop();
    assertThat(findings()).as("with the old one alone").containsExactly("untrusted s/a/13-22");

    var both = List.of(AUTHORITY.certificate(), next.certificate());
    assertThat(new Verification(List.of(dir), both).run(nowMs()))
        .isEqualTo(new Verification.Verdict(22, List.of()));
    var newOne = new Verification(List.of(dir), List.of(next.certificate()));
    assertThat(alarmsOf(newOne.run(nowMs()))).isEmpty();
  }

  /** A member with a folder of this name takes each of the server's runs to have ended. */
  private void seal(Identity member, String name) throws Exception {
    List<Stored> held =
        lines.stream().map(Stored::parse).filter(it -> it.server().equals("s")).toList();
    var runs =
        new EndedRuns() {
          @Override
          public CompletableFuture<Ranges> lastRecords() {
            return completedFuture(
                Ranges.union(
                    Batch.of(held).ranges().list().stream()
                        .map(it -> Ranges.of(it.server(), it.run(), it.end() - 1, it.end()))
                        .toList()));
          }

          @Override
          public CompletableFuture<Batch> read(Ranges wanted) {
            return completedFuture(
                Batch.of(held.stream().filter(wanted::contains).limit(3000).toList()));
          }
        };
    CertifiedKey own = AUTHORITY.issue(member);
    var sealer =
        new Sealer(
            "m",
            runs,
            new Signer(() -> own, () -> 7, retention, Runnable::run),
            this::nowMs,
            Files.createDirectories(dir.resolve(name)),
            seals -> {
              for (int i = 0; i < seals.size(); i++) {
                var seal = new VariedRecords.Event(nowMs(), Checkpoint.EVENT, seals.get(i));
                lines.add(seal.line("m", name, i + 1));
              }
            });
    sealer.pass();
    sealer.pass();
  }

  private List<String> findings() throws IOException {
    return verify(_ -> {}).findings().stream()
        .map(it -> it.kind().label() + " " + it.records())
        .toList();
  }

  private long nowMs() {
    return VariedRecords.START_MS + loop.monotonicMs();
  }

  private void pass(long ms) {
    loop.advance(ms);
  }

  private static String renumbered(String line, String run, long seq) {
    return Stored.numbered(line.substring(0, line.lastIndexOf(",\"run\"")) + '}', run, seq);
  }

  private static String later(String line) {
    return line.replace("\"time\":\"2027", "\"time\":\"2028");
  }

  private List<String> alarms(Consumer<List<String>> tampering) throws IOException {
    return alarmsOf(verify(tampering));
  }

  private static List<String> alarmsOf(Verification.Verdict verdict) {
    return verdict.findings().stream()
        .filter(it -> it.kind().isAlarm())
        .map(it -> it.kind().label() + " " + it.records())
        .toList();
  }

  /** The server has two files, a member has one, and another was repaired with the newest first. */
  private Verification.Verdict verify(Consumer<List<String>> tampering) throws IOException {
    var all = new ArrayList<>(lines);
    tampering.accept(all);
    int third = all.size() / 3;
    write("server/audit-000000001.jsonl", all.subList(0, third));
    write("server/audit.jsonl", all.subList(third, all.size()));
    write("member/copies/audit-s-a-1.jsonl", all);
    Collections.rotate(all, third);
    write("other/copies/audit.jsonl", all);
    return check(null);
  }

  private Verification.Verdict check(Path kept) throws IOException {
    var verification = new Verification(List.of(dir), List.of(AUTHORITY.certificate()));
    if (kept != null) {
      verification.trustCheckpointsIn(kept);
    }
    return verification.run(nowMs());
  }

  private void write(String name, List<String> content) throws IOException {
    Files.createDirectories(dir.resolve(name).getParent());
    Files.write(dir.resolve(name), content);
  }
}
