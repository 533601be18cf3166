package latchkey.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DescriptorTableTest {
  @Test
  void theTableHasRoomBeforeTheDescriptorsAreOpened() throws IOException {
    Linux.reserveDescriptors(65_536);

    String size =
        Files.readString(Path.of("/proc/self/status"))
            .replaceAll("(?s).*FDSize:\\s*(\\d+).*", "$1");
    assertThat(Integer.parseInt(size))
        .isGreaterThanOrEqualTo(Math.min(65_536, Linux.openFileLimit()));
  }
}
