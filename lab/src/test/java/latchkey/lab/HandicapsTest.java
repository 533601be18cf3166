package latchkey.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandicapsTest {
  @ParameterizedTest
  @CsvSource({
    "west-store-0-0, SERVERS, east-server-1, true",
    "west-store-0-0, SERVERS, west-store-0-1, false",
    "west-store-0-0, SERVERS, west-directory, false",
    "west-store-0-0, PEERS, west-store-0-2, true",
    "west-store-0-0, PEERS, west-store-1-0, false",
    "west-store-0-0, PEERS, east-store-0-1, false",
    "west-store-0-0, PEERS, west-server-0, false",
    "west-directory, PEERS, east-directory, true",
    "west-directory, PEERS, west-store-0-0, false",
    "west-server-0, ALL, west-store-0-0, true"
  })
  void anIsolationCutsTheSideThatItNames(
      String id, Isolation.From from, String otherId, boolean cut, @TempDir Path dir)
      throws IOException {
    var folder = new LabFolder(dir);
    folder.createControls();
    var commanded = new Handicaps(folder, id);
    var isolated = new Handicaps(folder, id);
    var other = new Handicaps(folder, otherId);

    commanded.setIsolation(new Isolation(from, false));
    assertThat(isolated.cannotReach(other)).isEqualTo(cut);
    assertThat(other.cannotReach(isolated)).isEqualTo(cut);

    commanded.setIsolation(new Isolation(from, true));
    assertThat(isolated.cannotReach(other)).isEqualTo(cut);
    assertThat(other.cannotReach(isolated)).isFalse();

    commanded.setIsolation(null);
    assertThat(isolated.cannotReach(other)).isFalse();
  }
}
