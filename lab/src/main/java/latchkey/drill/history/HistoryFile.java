package latchkey.drill.history;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import latchkey.wire.Codec;
import latchkey.wire.Level;
import latchkey.wire.MalformedException;

/**
 * A history on disk: a magic number, the version, then the run and each entry behind its length. A
 * length of 0 ends it, so that a file cut short cannot pass for a clean run.
 */
record HistoryFile(Path file, Run run) implements History {
  /** "LKDH" in ASCII. */
  static final int MAGIC = 0x4c4b4448;

  /** The feature level at which its entries are written. */
  static final int VERSION = Level.NEWEST;

  static final Codec<Run> RUN = Codec.of(Run.class);
  static final Codec<Entry> ENTRY = Codec.of(Entry.class);

  private interface Reader {
    Run read(DataInputStream in, int version) throws IOException;
  }

  static HistoryFile open(Path file) {
    return new HistoryFile(file, read(file, (in, version) -> RUN.decode(frame(in), version)));
  }

  @Override
  public void forEach(Consumer<? super Entry> action) {
    read(
        file,
        (in, version) -> {
          frame(in);
          for (byte[] bytes = frame(in); bytes.length > 0; bytes = frame(in)) {
            action.accept(ENTRY.decode(bytes, version));
          }
          return run;
        });
  }

  private static Run read(Path file, Reader reader) {
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
      if (in.readInt() != MAGIC) {
        throw new IllegalArgumentException(file + " is not a drill's history");
      }
      int version = in.readInt();
      if (version < Level.FIRST || version > VERSION) {
        throw new IllegalArgumentException(
            file + " is a history of version " + version + "; this release reads up to " + VERSION);
      }
      return reader.read(in, version);
    } catch (EOFException | MalformedException e) {
      throw new IllegalArgumentException(
          file + " is damaged, or its load process did not finish", e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] frame(DataInputStream in) throws IOException {
    int length = in.readInt();
    byte[] bytes = in.readNBytes(Math.max(length, 0));
    if (bytes.length != length) {
      throw new EOFException();
    }
    return bytes;
  }
}
