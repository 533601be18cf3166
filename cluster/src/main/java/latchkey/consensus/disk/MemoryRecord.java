package latchkey.consensus.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Promise;
import latchkey.consensus.PromiseRecord;
import latchkey.linux.Boot;
import org.jspecify.annotations.Nullable;

/**
 * A store member's promise record: a file in memory, which outlives the process but not the boot.
 *
 * <p>Each run writes through a file of its own that takes over the name, so an earlier run that is
 * somehow still alive writes to a file that nobody will read.
 */
public final class MemoryRecord implements PromiseRecord {
  private static final FileFormat FORMAT = new FileFormat("LKPR", 1);
  private static final int USUAL_BYTES = 256;

  private final Path runDirectory;
  private final Path file;
  private final String owner;
  private @Nullable FileChannel channel;

  /** The run directory must be in memory, where no restore of a disk reaches it. */
  public MemoryRecord(Path runDirectory, String cluster, String member) {
    this(runDirectory, cluster, member, Boot.id());
  }

  MemoryRecord(Path runDirectory, String cluster, String member, String bootId) {
    this.runDirectory = runDirectory;
    this.file = runDirectory.resolve(member + ".promise");
    this.owner = String.join(" ", cluster, member, bootId);
  }

  @Override
  public synchronized CompletableFuture<Optional<Promise>> begin() {
    try {
      Files.createDirectories(runDirectory);
      Optional<Promise> last = read();
      Path draft = file.resolveSibling(file.getFileName() + ".draft");
      if (channel != null) {
        channel.close();
      }
      channel = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING);
      if (last.isPresent()) {
        put(last.get());
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      return CompletableFuture.completedFuture(last);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public synchronized CompletableFuture<Void> write(Promise promise) {
    try {
      put(promise);
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** One write, always of the same length and within a page, which a kill cannot tear. */
  private void put(Promise promise) throws IOException {
    if (channel == null) {
      throw new IllegalStateException("the run has not begun");
    }
    var bytes = new ByteArrayOutputStream(USUAL_BYTES);
    FORMAT.write(
        bytes,
        USUAL_BYTES,
        out -> {
          out.writeUTF(owner);
          out.writeLong(promise.term());
          FileFormat.writePosition(out, promise.position());
        });
    FileFormat.write(channel, 0, ByteBuffer.wrap(bytes.toByteArray()));
  }

  private Optional<Promise> read() {
    try {
      DataInput in = FORMAT.readContent(file);
      return in.readUTF().equals(owner)
          ? Optional.of(new Promise(in.readLong(), FileFormat.readPosition(in)))
          : Optional.empty();
    } catch (IOException missingOrDamaged) {
      return Optional.empty();
    }
  }
}
