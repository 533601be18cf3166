package latchkey.server.snapshot;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import latchkey.feed.Page;
import latchkey.store.follower.Finds;
import latchkey.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** The changes that a server has fetched for a silent witness, sealed like a snapshot. */
final class FindsFile implements Finds {
  private record Noted(List<Page> pages, int level) {}

  private static final String NAME = "for-the-witness.snapshot";

  private final Storage storage;
  private final Seal seal;
  private final Consumer<IOException> onFailure;
  private final AtomicReference<@Nullable Noted> newest = new AtomicReference<>();
  private volatile List<Page> recalled = List.of();
  private Executor writer = Runnable::run;

  FindsFile(Storage storage, Seal seal, Consumer<IOException> onFailure) {
    this.storage = storage;
    this.seal = seal;
    this.onFailure = onFailure;
  }

  /** This blocks. It keeps the pages that open. */
  void read() throws IOException {
    if (!storage.list().containsKey(NAME)) {
      return;
    }
    var pages = new ArrayList<Page>();
    try (InputStream in = storage.open(NAME)) {
      seal.read(NAME, in, pages::add);
    } catch (IOException | MalformedException e) {
      onFailure.accept(new IOException(NAME + " does not open: " + e.getMessage(), e));
      storage.delete(NAME);
    }
    recalled = pages;
  }

  /** Those that open with this seal, whether or not all do. It changes nothing. */
  static List<Page> pagesIn(Storage storage, Seal seal) throws IOException {
    var pages = new ArrayList<Page>();
    if (storage.list().containsKey(NAME)) {
      try (InputStream in = storage.open(NAME)) {
        seal.read(NAME, in, pages::add);
      } catch (IOException | MalformedException _) {
        // A restore tries each region's seal.
      }
    }
    return pages;
  }

  void writeOn(Executor executor) {
    writer = executor;
  }

  @Override
  public List<Page> recall() {
    return recalled;
  }

  @Override
  public void note(List<Page> pages, int level) {
    if (newest.getAndSet(new Noted(pages, level)) == null) {
      writer.execute(this::write);
    }
  }

  private void write() {
    Noted noted = requireNonNull(newest.getAndSet(null));
    try {
      if (!noted.pages().isEmpty()) {
        storage.write(NAME, out -> seal.write(NAME, noted.level(), noted.pages().iterator(), out));
      } else if (storage.list().containsKey(NAME)) {
        storage.delete(NAME);
      }
    } catch (IOException e) {
      onFailure.accept(e);
    }
  }
}
