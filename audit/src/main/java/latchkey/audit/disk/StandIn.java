package latchkey.audit.disk;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import latchkey.audit.Hops;

/** An experiment: a ring that is written over and synced, with no recovery. */
final class StandIn {
  private final FileChannel file;
  private final ByteBuffer block = ByteBuffer.allocateDirect(4 << 20).alignedSlice(4096);
  private long at;

  StandIn(Path path) throws IOException {
    file =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            Hops.on('D') ? ExtendedOpenOption.DIRECT : StandardOpenOption.WRITE);
    for (int i = 0; i < 1024; i++) {
      file.write(block.clear().limit(4096), 4096L * i);
    }
    file.force(true);
  }

  void commit(int bytes) throws IOException {
    int length = Math.min(2 << 20, (bytes + 4095) & -4096);
    at = at + length > 4 << 20 ? 0 : at;
    at += file.write(block.clear().limit(length), at);
    file.force(false);
  }
}
