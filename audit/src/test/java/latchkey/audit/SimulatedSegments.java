package latchkey.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A simulated disk's segments. Their bytes are plain lines, and each batch is a page. */
final class SimulatedSegments {
  private static final int FULL_BYTES = 40_000;
  private static final String INDEX = "index\n";

  private final Map<String, String> files = new TreeMap<>();
  int pieces;

  static Packer packer(String segment) {
    return new Packer() {
      private long length;

      @Override
      public boolean takes(Batch batch) {
        return length < FULL_BYTES;
      }

      @Override
      public Piece add(Batch batch) {
        Piece piece = piece(segment, length, batch.lines());
        length = piece.end();
        return piece;
      }

      @Override
      public Optional<Piece> endPage() {
        return Optional.empty();
      }

      @Override
      public CompletableFuture<Piece> seal(boolean full) {
        return completedFuture(piece(segment, length, INDEX));
      }
    };
  }

  Map<String, String> files() {
    return files;
  }

  /** The records that this adds, or nothing if it would leave a gap. */
  Optional<List<Stored>> append(Piece piece) {
    String old = files.getOrDefault(piece.segment(), "");
    if (piece.offset() > old.length()) {
      return Optional.empty();
    }
    String text = new String(piece.bytes(), US_ASCII);
    String overlap = old.substring((int) piece.offset());
    if (!text.startsWith(overlap) && !overlap.startsWith(text)) {
      throw new AssertionError("two contents have the name " + piece.segment());
    }
    String added = text.substring(Math.min(text.length(), overlap.length()));
    files.put(piece.segment(), old + added);
    pieces++;
    return Optional.of(Stored.parseAll(added));
  }

  List<Tail> tails() {
    return files.entrySet().stream()
        .filter(it -> !it.getValue().endsWith(INDEX))
        .map(it -> new Tail(it.getKey(), it.getValue().length()))
        .toList();
  }

  Optional<Parcel> parcel(Ranges wanted) {
    return files.entrySet().stream()
        .map(it -> new Parcel(it.getKey(), Extent.of(Stored.parseAll(it.getValue()))))
        .filter(it -> it.extent().ranges().overlaps(wanted))
        .findFirst();
  }

  Optional<Piece> after(Tail tail) {
    String all = files.getOrDefault(tail.segment(), "");
    return all.length() <= tail.length()
        ? Optional.empty()
        : Optional.of(piece(tail.segment(), tail.length(), all.substring((int) tail.length())));
  }

  private static Piece piece(String segment, long offset, String text) {
    var page = new Page(offset, text.length(), Extent.of(Stored.parseAll(text)));
    var ending = text.endsWith(INDEX) ? Piece.Ending.SEGMENT : Piece.Ending.PAGE;
    return new Piece(segment, offset, text.getBytes(US_ASCII), List.of(page), ending);
  }
}
