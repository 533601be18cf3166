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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a restore reads, as a lab of release 0.4.0 wrote it. That lab locked job-1 at index 4 and
 * revoked job-2 at index 5. Its keyring seals nothing else.
 */
class StoredBackupTest {
  private static final int LEVEL = 4;

  @Test
  void aBackupOpensWithItsEstateItsSecretsAndItsMarks() throws IOException {
    Path folder = Samples.releasedFolder(LEVEL, "backup");
    Keyring keyring = Keyring.parse(Files.readString(folder.resolve("keyring")));
    View view;
    try (var file = Files.newInputStream(folder.resolve("sample.backup"))) {
      view = Backup.open(file, "410bcefccddb297d", keyring).view();
    }

    assertThat(view.level()).isEqualTo(LEVEL);
    assertThat(view.estate().accounts().values()).hasSize(7);
    assertThat(view.estate().devices().values().flatMap(it -> it.sealedSecrets().stream()))
        .hasSize(18)
        .allMatch(box -> keyring.open(Keyring.Purpose.DEVICE_SECRET, box).isPresent());
    assertThat(view.estate().privilege("job-0", "west-nxos-0", Occasion.at(0))).isEqualTo(15);
    assertThat(view.marks().lockOn(Subject.principal("job-1"))).isEqualTo(4);
    assertThat(view.marks().newestOnSignIns("job-2")).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"audit-of-a-server", "audit-copies"})
  void auditFilesGiveARestoreTheirChanges(String kind) throws IOException {
    var sources = new AuditSources(new LaterRecords(new Basis(View.EMPTY), 0));

    assertThat(sources.read(Samples.releasedFolder(LEVEL, kind))).as("damaged files").isEmpty();
    assertThat(sources.records().newestIndex()).isEqualTo(5);
  }
}
