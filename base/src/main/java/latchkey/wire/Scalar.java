package latchkey.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The types that records are built from. */
enum Scalar implements Shape {
  LONG(long.class),
  INT(int.class),
  BOOLEAN(boolean.class),
  TEXT(String.class),
  BYTES(byte[].class),
  LONGS(long[].class);

  private final Class<?> type;

  Scalar(Class<?> type) {
    this.type = type;
  }

  static Scalar of(Class<?> type) {
    for (Scalar scalar : values()) {
      if (scalar.type == type) {
        return scalar;
      }
    }
    throw new IllegalArgumentException("no encoding for " + type);
  }

  @Override
  public void write(Sink sink, Object value) {
    switch (this) {
      case LONG -> sink.number((Long) value);
      case INT -> sink.number((Integer) value);
      case BOOLEAN -> sink.number((Boolean) value ? 1 : 0);
      case TEXT -> sink.bytes(((String) value).getBytes(UTF_8));
      case BYTES -> sink.bytes((byte[]) value);
      case LONGS -> sink.longs((long[]) value);
    }
  }

  @Override
  public Object zero() {
    return switch (this) {
      case LONG -> 0L;
      case INT -> 0;
      case BOOLEAN -> false;
      case TEXT -> "";
      case BYTES -> new byte[0];
      case LONGS -> new long[0];
    };
  }

  @Override
  public Object read(Source source) {
    return switch (this) {
      case LONG -> source.number();
      case INT -> source.between(Integer.MIN_VALUE, Integer.MAX_VALUE);
      case BOOLEAN -> source.between(0, 1) == 1;
      case TEXT -> source.text();
      case BYTES -> source.bytes();
      case LONGS -> source.longs();
    };
  }
}
