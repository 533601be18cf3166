package latchkey.server.snapshot;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot folders of the region's other servers on this machine. A server that starts with no
 * snapshots, or with old ones, links theirs into its own folder. Hundreds of servers would
 * otherwise each fetch a whole view from two members.
 *
 * <p>One keyring seals all of a region's snapshots, so these prove what its own would: a view that
 * the directory once had. It is served only under a lease (P9).
 */
public final class Neighbours {
  private static final Logger LOG = LoggerFactory.getLogger(Neighbours.class);

  /** One of so many is as good as sure to have a recent base. */
  private static final int MOST_ASKED = 32;

  private record Base(Path folder, Span span) {}

  private final Path own;

  /** The part of that path which ends with this server's id, if there is one. */
  private final @Nullable Path home;

  private final String idPrefix;
  private volatile @Nullable Span borrowed;

  /** A neighbour's folder has the same path as this server's, but for the number in the id. */
  public Neighbours(Path folder, String id) {
    own = folder.toAbsolutePath().normalize();
    idPrefix = id.substring(0, id.lastIndexOf('-') + 1);
    Path named = own;
    while (named != null && !named.endsWith(id)) {
      named = named.getParent();
    }
    home = named;
  }

  /**
   * Takes the newest base and its increments, if this server's own snapshots do not lead that far.
   * Whatever fails costs only a fetch.
   */
  public void borrow() {
    try {
      long reach = Span.reachOf(Span.allIn(new Folder(own)).keySet());
      Base newest = null;
      boolean hasChains = Files.exists(own.resolve(ChainsFile.NAME));
      for (Path folder : folders(MOST_ASKED)) {
        if (!hasChains && Files.exists(folder.resolve(ChainsFile.NAME))) {
          link(folder, ChainsFile.NAME);
          hasChains = true;
        }
        for (Span span : spansIn(folder, "base-")) {
          if (span.through() > (newest == null ? reach : newest.span().through())) {
            newest = new Base(folder, span);
          }
        }
      }
      if (newest != null) {
        take(newest);
      }
    } catch (IOException | DirectoryIteratorException | UnsupportedOperationException e) {
      LOG.info("cannot borrow a neighbour's snapshots: {}", e.toString());
    }
  }

  /**
   * Deletes every neighbour's link to the borrowed base, once a page of it has failed. The next
   * start would otherwise borrow it again, and stop again.
   */
  public void discardBorrowed() {
    Span base = borrowed;
    if (base == null) {
      return;
    }
    try {
      for (Path folder : folders(Integer.MAX_VALUE)) {
        Files.deleteIfExists(folder.resolve(base.name()));
      }
    } catch (IOException | DirectoryIteratorException e) {
      LOG.warn("cannot delete a neighbour's damaged snapshot: {}", e.toString());
    }
  }

  private void take(Base base) throws IOException {
    borrowed = base.span();
    link(base.folder(), base.span().name());
    for (Span span : spansIn(base.folder(), "increment-")) {
      if (span.after() >= base.span().through()) {
        link(base.folder(), span.name());
      }
    }
    LOG.info("borrowed {} from {}", base.span().name(), base.folder());
  }

  /** A snapshot is only ever replaced by a rename, so no link changes under its other owners. */
  private void link(Path folder, String name) throws IOException {
    try {
      Files.createLink(own.resolve(name), folder.resolve(name));
    } catch (FileAlreadyExistsException | NoSuchFileException _) {
      // This server has its own, or the neighbour no longer does.
    }
  }

  private List<Path> folders(int most) throws IOException {
    var folders = new ArrayList<Path>();
    if (home == null || home.getParent() == null) {
      return folders;
    }
    try (var homes = Files.newDirectoryStream(home.getParent())) {
      for (Path other : homes) {
        if (folders.size() < most && !other.equals(home) && isOfTheRegion(other)) {
          folders.add(other.resolve(home.relativize(own)));
        }
      }
    }
    return folders;
  }

  private boolean isOfTheRegion(Path other) {
    String name = String.valueOf(other.getFileName());
    return name.startsWith(idPrefix) && name.indexOf('-', idPrefix.length()) < 0;
  }

  /** A folder that is missing, or is another user's, has none. */
  private static List<Span> spansIn(Path folder, String prefix) {
    var spans = new ArrayList<Span>();
    for (String name : Optional.ofNullable(folder.toFile().list()).orElse(new String[0])) {
      if (name.startsWith(prefix)) {
        Span.parse(name).ifPresent(spans::add);
      }
    }
    return spans;
  }
}
