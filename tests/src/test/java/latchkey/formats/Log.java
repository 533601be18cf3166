package latchkey.formats;

import static latchkey.formats.Release.call;

import java.util.ArrayList;
import java.util.List;

/**
 * What one group committed in a simulated run.
 *
 * @param group "directory.Directory" or "store.Store"
 */
record Log(String member, String group, List<Entry> entries) {
  record Entry(long term, long index, byte[] data) {}

  /** The world may be of any release's simulation. */
  static List<Log> allIn(Object world) throws ReflectiveOperationException {
    var logs = new ArrayList<Log>();
    for (Object members : (List<?>) call(world, "groups")) {
      Object first = ((List<?>) members).getFirst();
      var entries = new ArrayList<Entry>();
      for (Object entry : (List<?>) call(call(first, "group"), "entries")) {
        Object position = call(entry, "position");
        entries.add(
            new Entry(
                (long) call(position, "term"),
                (long) call(position, "index"),
                (byte[]) call(entry, "data")));
      }
      boolean isDirectory = ((List<?>) call(world, "directory")).contains(first);
      logs.add(
          new Log(first.toString(), isDirectory ? "directory.Directory" : "store.Store", entries));
    }
    return logs;
  }
}
