package latchkey.simulation.log;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import latchkey.feed.Image;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.wire.Codec;

/**
 * Compares two snapshots. Whole records that come from a hash table may be in any order. Those are
 * the view's tables and the directory's ledgers of codes. All else must match byte for byte.
 */
public final class SameState {
  private static final int HEADER_BYTES = Integer.BYTES + 3 * Long.BYTES;
  private static final Set<String> FROM_TABLES =
      Set.of(
          "Edits",
          "Standings",
          "Inheritors",
          "Vacated",
          "Former",
          "RetiredPrincipals",
          "RetiredDevices",
          "Tenures");

  private SameState() {}

  public static boolean is(byte[] one, byte[] other, boolean directory) {
    try {
      return Arrays.equals(one, other) || read(one, directory).equals(read(other, directory));
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("the layout of a snapshot has changed", e);
    }
  }

  private static List<Object> read(byte[] snapshot, boolean directory)
      throws IOException, ReflectiveOperationException {
    var in = new DataInputStream(new ByteArrayInputStream(snapshot));
    var pieces = new ArrayList<Object>();
    pieces.add(hex(in.readNBytes(directory ? HEADER_BYTES : HEADER_BYTES + Long.BYTES)));
    for (int image = 0; image < 2; image++) { // the view's, and the one that is being received
      for (Object part : codec(Mirror.class, "PARTS").readAll(in)) {
        pieces.add(read((Page.Part) part));
      }
      pieces.add("end");
    }
    if (directory) {
      pieces.add(in.readLong());
      pieces.add(
          sorted(codec(Class.forName("latchkey.directory.CodeSteps"), "LEDGERS").readAll(in)));
    }
    pieces.add(hex(in.readAllBytes()));
    return pieces;
  }

  private static Object read(Page.Part part) throws ReflectiveOperationException {
    Object content = codec(Image.class, "CODEC").decode(part.bytes());
    String kind = content.getClass().getSimpleName();
    if (!FROM_TABLES.contains(kind)) {
      return encoded(part);
    }
    Method records = content.getClass().getRecordComponents()[0].getAccessor();
    records.setAccessible(true);
    return List.of(
        part.index(), part.number(), part.count(), kind, sorted((List<?>) records.invoke(content)));
  }

  private static List<String> sorted(List<?> records) {
    return records.stream().map(it -> it.getClass().getName() + encoded(it)).sorted().toList();
  }

  @SuppressWarnings("unchecked")
  private static String encoded(Object record) {
    return hex(Codec.of((Class<Object>) record.getClass()).encode(record));
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  private static Codec<?> codec(Class<?> owner, String name) throws ReflectiveOperationException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return (Codec<?>) field.get(null);
  }
}
