package latchkey.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import latchkey.feed.Backup;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.View;
import latchkey.model.credentials.Keyring;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.policy.Occasion;
import latchkey.restore.AuditSources;
import latchkey.restore.Basis;
import latchkey.restore.LaterRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a restore reads, as labs of each level wrote it. Each lab locked job-1 at index 4 and
 * revoked job-2 at index 5. Its keyring seals nothing else.
 */
class StoredBackupTest {
  private static final String SIXTH_CLUSTER = "1f9790e5435cd2f0";

  @ParameterizedTest
  @CsvSource({
    "4, 410bcefccddb297d",
    "5, 19889bb4c026ceac",
    "6, " + SIXTH_CLUSTER,
    "7, b44442d9abf55f07"
  })
  void aBackupOpensWithItsEstateItsSecretsAndItsMarks(int level, String cluster)
      throws IOException {
    Keyring keyring = keyringOf(level);
    View view = open(level, "sample.backup", cluster).view();

    assertThat(view.level()).isEqualTo(level);
    assertThat(view.estate().accounts().values()).hasSize(7);
    assertThat(view.estate().devices().values().flatMap(it -> it.sealedSecrets().stream()))
        .hasSize(18)
        .allMatch(box -> keyring.open(Keyring.Purpose.DEVICE_SECRET, box).isPresent());
    assertThat(view.estate().privilege("job-0", "west-nxos-0", Occasion.at(0))).isEqualTo(15);
    assertThat(view.marks().lockOn(Subject.principal("job-1"))).isEqualTo(4);
    assertThat(view.marks().newestOnSignIns("job-2")).isEqualTo(5);
  }

  /** No lab wrote this one. It is the lab's view, with a notice and an outline added. */
  @Test
  void aLateRegionsBackupHasTheLocksThatCameAhead() throws IOException {
    Backup.Contents late = open(6, "late.backup", SIXTH_CLUSTER);
    var mirror = new Mirror();
    mirror.jumpTo(late.view());
    late.ahead().forEach(mirror::accept);

    assertThat(late.heading().newest()).isEqualTo(7);
    assertThat(late.ahead()).hasExactlyElementsOfTypes(Page.Ahead.class, Page.Outlined.class);
    Marks ahead = mirror.knowledge(LocalLocks.NONE).outlook().marks();
    assertThat(ahead.lockOn(Subject.principal("job-0"))).isEqualTo(6);
    assertThat(ahead.lockOn(Subject.principal("engineer-0"))).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({
    "4, audit-of-a-server",
    "4, audit-copies",
    "5, audit-of-a-server",
    "5, audit-copies",
    "6, audit-of-a-server",
    "6, audit-copies",
    "7, audit-of-a-server",
    "7, audit-copies"
  })
  void auditFilesGiveARestoreTheirChanges(int level, String kind) throws IOException {
    var sources = new AuditSources(new LaterRecords(new Basis(View.EMPTY), 0));

    assertThat(sources.read(Samples.releasedFolder(level, kind))).as("damaged files").isEmpty();
    assertThat(sources.records().newestIndex()).isEqualTo(5);
  }

  private static Backup.Contents open(int level, String name, String cluster) throws IOException {
    try (var file = Files.newInputStream(Samples.releasedFolder(level, "backup").resolve(name))) {
      return Backup.open(file, cluster, keyringOf(level));
    }
  }

  private static Keyring keyringOf(int level) throws IOException {
    Path folder = Samples.releasedFolder(level, "backup");
    return Keyring.parse(Files.readString(folder.resolve("keyring")));
  }
}
