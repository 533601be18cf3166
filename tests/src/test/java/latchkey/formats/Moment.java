package latchkey.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import latchkey.wire.Codec;

/** One entry of a member's log, with its answers and the snapshots on both sides of it. */
record Moment(Seat seat, byte[] before, Log.Entry entry, List<String> answers, byte[] after) {
  private static final Codec<Moment> CODEC = Codec.of(Moment.class);

  static Moment read(Path file) throws IOException {
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      return CODEC.decode(in.readAllBytes());
    }
  }

  void write(Path file) throws IOException {
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(CODEC.encode(this));
    }
  }
}
