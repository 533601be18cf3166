package latchkey.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import latchkey.feed.Backup;
import latchkey.feed.View;
import latchkey.model.Keyring;
import latchkey.model.Occasion;
import latchkey.model.Subject;
import latchkey.restore.AuditSources;
import latchkey.restore.Basis;
import latchkey.restore.LaterRecords;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a restore reads, as labs of each level wrote it. Each lab locked job-1 at index 4 and
 * revoked job-2 at index 5. Its keyring seals nothing else.
 */
class StoredBackupTest {

  @ParameterizedTest
  @CsvSource({"4, 410bcefccddb297d", "5, 19889bb4c026ceac"})
  void aBackupOpensWithItsEstateItsSecretsAndItsMarks(int level, String cluster)
      throws IOException {
    Path folder = Samples.releasedFolder(level, "backup");
    Keyring keyring = Keyring.parse(Files.readString(folder.resolve("keyring")));
    View view;
    try (var file = Files.newInputStream(folder.resolve("sample.backup"))) {
      view = Backup.open(file, cluster, keyring).view();
    }

    assertThat(view.level()).isEqualTo(level);
    assertThat(view.estate().accounts().values()).hasSize(7);
    assertThat(view.estate().devices().values().flatMap(it -> it.sealedSecrets().stream()))
        .hasSize(18)
        .allMatch(box -> keyring.open(Keyring.Purpose.DEVICE_SECRET, box).isPresent());
    assertThat(view.estate().privilege("job-0", "west-nxos-0", Occasion.at(0))).isEqualTo(15);
    assertThat(view.marks().lockOn(Subject.principal("job-1"))).isEqualTo(4);
    assertThat(view.marks().newestOnSignIns("job-2")).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"4, audit-of-a-server", "4, audit-copies", "5, audit-of-a-server", "5, audit-copies"})
  void auditFilesGiveARestoreTheirChanges(int level, String kind) throws IOException {
    var sources = new AuditSources(new LaterRecords(new Basis(View.EMPTY), 0));

    assertThat(sources.read(Samples.releasedFolder(level, kind))).as("damaged files").isEmpty();
    assertThat(sources.records().newestIndex()).isEqualTo(5);
  }
}
