package latchkey.server.snapshot;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import latchkey.linux.DurableFile.Content;

/** Snapshots in a map that a test may tamper with. */
public final class MemoryStorage implements Storage {
  public final Map<String, byte[]> files = new TreeMap<>();
  public boolean full;

  @Override
  public Map<String, Long> list() {
    return files.keySet().stream()
        .collect(Collectors.toMap(name -> name, name -> (long) files.get(name).length));
  }

  @Override
  public InputStream open(String name) {
    return new ByteArrayInputStream(files.get(name));
  }

  @Override
  public void write(String name, Content content) throws IOException {
    if (full) {
      throw new IOException("no space left on device");
    }
    var out = new ByteArrayOutputStream();
    content.writeTo(out);
    files.put(name, out.toByteArray());
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }
}
