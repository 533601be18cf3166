package latchkey.audit.disk;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Optional;
import latchkey.audit.Page;
import latchkey.audit.Piece;

/**
 * The last few small pieces of a segment. A member passes hundreds of segments on twice a second,
 * and with these it need not open, read and check each file for that. For any thread.
 */
final class RecentPieces {
  private static final int MOST = 64;
  private static final int SMALL_BYTES = 4096;

  /** Each starts where the one before it ends. */
  private final Deque<Piece> pieces = new ArrayDeque<>();

  /** It must be durable. A new copy starts from the file, which is then checked. */
  synchronized void add(Piece piece) {
    if (!pieces.isEmpty() && pieces.getLast().end() != piece.offset()) {
      pieces.clear();
    }
    pieces.add(piece);
    if (piece.offset() == 0 || piece.bytes().length > SMALL_BYTES) {
      pieces.clear();
    } else if (pieces.size() > MOST) {
      pieces.remove();
    }
  }

  synchronized void clear() {
    pieces.clear();
  }

  /** All from this offset on as one piece, if one of them starts there. */
  synchronized Optional<Piece> from(long offset) {
    var bytes = new ByteArrayOutputStream();
    var pages = new ArrayList<Page>();
    for (Piece piece : pieces) {
      if (piece.offset() == offset + bytes.size()) {
        bytes.writeBytes(piece.bytes());
        for (Page page : piece.pages()) {
          if (!pages.isEmpty() && pages.getLast().offset() == page.offset()) {
            pages.removeLast();
          }
          pages.add(page);
        }
      }
    }
    if (bytes.size() == 0) {
      return Optional.empty();
    }
    Piece last = pieces.getLast();
    return Optional.of(
        new Piece(last.segment(), offset, bytes.toByteArray(), pages, last.ending()));
  }
}
