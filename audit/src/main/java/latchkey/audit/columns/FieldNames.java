package latchkey.audit.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;

/** Knows a field by the first eight letters of its name, and by whether more follow. */
final class FieldNames {
  private static final int SLOTS = 256;
  private static final long[] KEYS = new long[SLOTS];
  private static final Column[] COLUMNS = new Column[SLOTS];

  static final long DEVICE = keyOf("device");

  static {
    put(Column.FORM, "server", "event", "record", "outcome", "protocol", "run");
    put(Column.LINE, "device", "user", "login_name", "port", "remote_address");
    put(Column.COMMAND, "command");
    put(Column.DETAILS, "details");
  }

  private FieldNames() {}

  static long keyOf(byte[] text, int from, int length) {
    long word = Bytes.word(text, from);
    return length > Long.BYTES ? -word : word & (-1L >>> (Long.SIZE - Byte.SIZE * length));
  }

  static Column columnOf(long key) {
    return key != 0 && KEYS[slotOf(key)] == key ? COLUMNS[slotOf(key)] : Column.OTHER;
  }

  private static void put(Column column, String... names) {
    for (String name : names) {
      long key = keyOf(name);
      assert KEYS[slotOf(key)] == 0 : name + " shares a slot";
      KEYS[slotOf(key)] = key;
      COLUMNS[slotOf(key)] = column;
    }
  }

  private static long keyOf(String name) {
    return keyOf(Arrays.copyOf(name.getBytes(ISO_8859_1), Long.BYTES), 0, name.length());
  }

  private static int slotOf(long key) {
    return (int) ((key * 0x9e37_79b9_7f4a_7c15L) >>> (Long.SIZE - Byte.SIZE));
  }
}
