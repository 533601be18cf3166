package latchkey.server.snapshot;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.Patch;
import latchkey.feed.PatchedView;
import latchkey.feed.View;
import latchkey.model.Refused;
import latchkey.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The longest gapless history that some snapshots prove. It is always a view that the directory
 * really had, so a key that was removed stays removed, whatever older snapshot still holds it.
 *
 * <p>It may lack marks that this server once enforced: serve from it only under a lease.
 */
public final class Union {
  private final Storage storage;
  private final Seal seal;
  private final Runnable onProgress;
  private final BiConsumer<String, IOException> onLoss;
  private final Map<String, String> unopened = new TreeMap<>();
  private final List<String> beyondGap;
  private View view = View.EMPTY;

  /** The file that holds the whole view from which the others go on, while pages are unread. */
  private @Nullable PatchFile whole;

  /** Replays snapshots from below level 7. */
  private @Nullable Mirror mirror;

  /**
   * Leaves most of the view to be read at its first use, or by {@link #readTheRest}.
   *
   * @param onLoss is told of a file whose page fails to open by then
   */
  Union(Storage storage, Seal seal, Runnable onProgress, BiConsumer<String, IOException> onLoss)
      throws IOException {
    this.storage = storage;
    this.seal = seal;
    this.onProgress = onProgress;
    this.onLoss = onLoss;
    NavigableSet<Span> spans = Span.allIn(storage).navigableKeySet();

    // No older base can lead further than the newest that opens: its history passes through this.
    for (Span span : spans.descendingSet()) {
      if (span.isBase() && view.index() == 0) {
        read(span);
      }
    }
    List<Span> increments =
        spans.descendingSet().stream()
            .filter(span -> !span.isBase())
            .sorted(Comparator.comparingLong(Span::after))
            .toList();
    for (Span span : increments) {
      if (span.continues(view.index())) {
        read(span);
      }
    }
    beyondGap =
        increments.stream().filter(it -> it.after() > view.index()).map(Span::name).toList();
  }

  /** One that has been read in full. */
  public static Union of(Storage storage, Seal seal) throws IOException {
    var union = new Union(storage, seal, () -> {}, (_, _) -> {});
    union.readTheRest();
    return union;
  }

  /** The later changes that the server has fetched for a silent witness, and has not enforced. */
  public List<Page> finds() throws IOException {
    return FindsFile.pagesIn(storage, seal);
  }

  public View view() {
    return view;
  }

  /** Why each snapshot that was tried did not open, by name. */
  public Map<String, String> unopened() {
    return unopened;
  }

  /** The increments that nothing leads up to. */
  public List<String> beyondGap() {
    return beyondGap;
  }

  /** Afterwards no use of the view waits for the disk. One thread at a time may call it. */
  void readTheRest() throws IOException {
    try (PatchFile file = whole) {
      whole = null;
      if (file != null) {
        PatchedView.readAll(view);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void read(Span span) {
    try {
      View next = viewThrough(span);
      if (next.index() != span.through()) {
        throw new EOFException();
      }
      view = next;
      onProgress.run();
    } catch (EOFException e) {
      unopened.put(span.name(), "it is cut short");
    } catch (IOException | MalformedException | Refused e) {
      unopened.put(span.name(), String.valueOf(e.getMessage()));
    }
  }

  private View viewThrough(Span span) throws IOException {
    String name = span.name();
    Storage.Held held = storage.hold(name);
    boolean staysOpen = false;
    try {
      var header = ByteBuffer.allocate(Seal.HEADER_BYTES);
      held.read(0, header);
      int level = Seal.levelIn(header);
      if (level < Patch.FIRST_LEVEL) {
        return replay(name);
      }
      var file = new PatchFile(name, held, seal, level);
      View next = file.patch(view, onProgress, loss -> onLoss.accept(name, loss));
      staysOpen = view.index() == 0;
      whole = staysOpen ? file : whole;
      return next;
    } finally {
      if (!staysOpen) {
        held.close();
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private View replay(String name) throws IOException {
    if (mirror == null || mirror.index() != view.index()) {
      mirror = Mirror.ofServer();
      mirror.jumpTo(view);
    }
    Mirror replaying = mirror;
    try (InputStream in = storage.open(name)) {
      seal.read(
          name,
          in,
          page -> {
            replaying.accept(page);
            onProgress.run();
          });
    }
    return replaying.view();
  }
}
