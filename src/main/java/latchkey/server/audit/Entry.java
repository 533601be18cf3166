package latchkey.server.audit;

/** One record on its way to disk. The fields are names and values in turn, not yet redacted. */
record Entry(long wallMs, String event, String[] fields, boolean vital) {
  private static final int OVERHEAD_BYTES = 256;

  /** The name of the device that it is about, or nothing. */
  String device() {
    for (int i = 1; i < fields.length; i += 2) {
      if (fields[i - 1].equals("device")) {
        return fields[i];
      }
    }
    return "";
  }

  /** Roughly the memory that it holds. */
  long bytes() {
    long bytes = OVERHEAD_BYTES;
    for (int i = 1; i < fields.length; i += 2) {
      bytes += fields[i].length();
    }
    return bytes;
  }
}
