package latchkey.server.snapshot;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import latchkey.linux.DurableFile.Content;

/** Where snapshots are kept. Anything may have been done to them since they were written. */
public interface Storage {
  /** Every name, with its size in bytes. */
  Map<String, Long> list() throws IOException;

  InputStream open(String name) throws IOException;

  /** Afterwards the name holds all of the content or, if this fails, whatever it held before. */
  void write(String name, Content content) throws IOException;

  void delete(String name) throws IOException;
}
