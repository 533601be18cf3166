package latchkey.audit.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import latchkey.fuzz.Target;

/**
 * A file of a member's journal, as it is and as one commit under a true checksum. The member
 * recovers, makes no file, and ends with the bytes that a restore reads without it.
 */
public final class JournalFuzzer implements Target {
  private static final String SEGMENT = "audit-s-a-000000000001.jsonl.zst";
  private static final byte[] SYNCED = {1, 2, 3, 4};

  @Override
  public List<byte[]> seeds() {
    byte[] file =
        JournalEntry.encode(
                List.of(
                    new JournalEntry(SEGMENT, 2, new byte[] {3, 4, 5}),
                    new JournalEntry(SEGMENT, 5, new byte[] {6}),
                    new JournalEntry(SEGMENT, 9, new byte[] {10}),
                    new JournalEntry("audit-gone-a-1.jsonl.zst", 0, new byte[] {1})))
            .array();
    return List.of(file, Arrays.copyOfRange(file, 2 * Integer.BYTES, file.length));
  }

  @Override
  public void take(byte[] input) throws IOException {
    var sum = new CRC32C();
    sum.update(input);
    var sealed = ByteBuffer.allocate(2 * Integer.BYTES + input.length);
    recoverFrom(input);
    recoverFrom(sealed.putInt(input.length).putInt((int) sum.getValue()).put(input).array());
  }

  private static void recoverFrom(byte[] file) throws IOException {
    if (JournalEntry.decode(file).isEmpty()) {
      return;
    }
    Path folder = Files.createDirectories(Path.of("copies").toAbsolutePath());
    Path segment = Files.write(folder.resolve(SEGMENT), SYNCED);
    var contents = new JournalContents();
    contents.add(Files.write(folder.resolve(Journal.PREFIX + "earlier"), file));
    byte[] restored;
    try (InputStream in = contents.open(segment)) {
      restored = in.readAllBytes();
    }

    new Journal(folder).recover();

    assertThat(Files.readAllBytes(segment))
        .isEqualTo(restored)
        .hasSizeBetween(SYNCED.length, SYNCED.length + file.length);
    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files).containsExactly(segment);
    }
  }
}
