package latchkey.audit.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import latchkey.audit.Extent;
import latchkey.audit.Parcel;
import latchkey.audit.Piece;
import latchkey.audit.Ranges;
import latchkey.audit.Tail;

/** Reads a folder's compressed files as they are, for another member. For one thread. */
final class Parcels {
  /** About two seconds of a whole carrier's peak. */
  private static final int PIECE_BYTES = 3 << 20;

  private static final int NAME_BYTES = 16;
  private static final int MOST_NAMED = 1000;

  private final Catalogue catalogue;

  /** The names that numbered archives were lately given. */
  private final LinkedHashMap<String, Volume> named = new LinkedHashMap<>();

  private final Map<Path, String> names = new HashMap<>();

  Parcels(Catalogue catalogue) {
    this.catalogue = catalogue;
  }

  /** A numbered archive is not worth it if other members have most of its records. */
  Optional<Parcel> holding(Ranges wanted, Ranges owed) throws IOException {
    Volume volume = catalogue.holding(wanted).orElse(null);
    if (volume == null || !volume.isCompressed() || volume.isMixed()) {
      return Optional.empty();
    }
    Extent extent = volume.extent();
    Path path = volume.path();
    if (Piece.namesSegment(path.getFileName().toString())) {
      return Optional.of(new Parcel(path.getFileName().toString(), extent));
    }
    if (!volume.equals(named.get(names.get(path)))) {
      if (2 * extent.ranges().within(owed).count() < extent.ranges().count()) {
        return Optional.empty();
      }
      name(volume, path);
    }
    return Optional.of(new Parcel(requireNonNull(names.get(path)), extent));
  }

  /** For any thread. It touches no file. */
  boolean mayHaveMoreThan(Tail tail) {
    Volume volume = catalogue.named(tail.segment());
    return tail.segment().startsWith(Piece.FILE_PREFIX)
        || (volume != null && volume.mayBeLongerThan(tail.length()));
  }

  Optional<Piece> after(Tail tail) throws IOException {
    Volume volume = named.getOrDefault(tail.segment(), catalogue.named(tail.segment()));
    if (volume == null) {
      return Optional.empty();
    }
    try {
      return volume.after(tail, PIECE_BYTES);
    } catch (IOException e) {
      catalogue.unreadable(volume, e);
      throw e;
    }
  }

  /** A name stands for the bytes, so a numbered file goes by their hash. */
  private void name(Volume volume, Path path) throws IOException {
    if (named.size() >= MOST_NAMED) {
      names.values().remove(named.pollFirstEntry().getKey());
    }
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
    try (var in = new DigestInputStream(Files.newInputStream(path), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      if (path.equals(volume.path())) {
        catalogue.unreadable(volume, e);
      }
      throw e;
    }
    String hash = HexFormat.of().formatHex(digest.digest(), 0, NAME_BYTES);
    String name = Piece.FILE_PREFIX + hash + Encoding.of(path).suffix;
    named.put(name, volume);
    names.put(path, name);
  }
}
