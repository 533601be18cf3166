package latchkey.wire;

/** The types that records are built from. */
enum Scalar implements Shape {
  LONG(long.class, "number"),
  INT(int.class, "integer"),
  BOOLEAN(boolean.class, "flag"),
  TEXT(String.class, "text"),
  BYTES(byte[].class, "bytes"),
  LONGS(long[].class, "longs");

  private final Class<?> type;

  /** Its name in both {@link Sink} and {@link Source}. */
  final String method;

  Scalar(Class<?> type, String method) {
    this.method = method;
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
      case INT -> sink.integer((Integer) value);
      case BOOLEAN -> sink.flag((Boolean) value);
      case TEXT -> sink.text((String) value);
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
      case INT -> source.integer();
      case BOOLEAN -> source.flag();
      case TEXT -> source.text();
      case BYTES -> source.bytes();
      case LONGS -> source.longs();
    };
  }
}
