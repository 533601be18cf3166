package latchkey.export;

import java.util.ArrayList;
import java.util.List;
import latchkey.audit.Stored;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Cuts a record that is too long for one message. A collector that is sent a longer one closes the
 * connection, or drops the end, and would do the same each time that the record was sent again.
 */
final class Pieces {
  private Pieces() {}

  /** The record itself if it fits, and else JSON objects whose texts make it up. */
  static List<String> of(Stored record, int maxBytes) {
    String json = record.json();
    if (json.length() <= maxBytes) {
      return List.of(json);
    }
    // A record is printable ASCII, so escaping at most doubles it.
    int each = (maxBytes - piece(record, json.length(), json.length(), "").length()) / 2;
    int count = Math.ceilDiv(json.length(), each);
    var pieces = new ArrayList<String>();
    for (int start = 0; start < json.length(); start += each) {
      String text = json.substring(start, Math.min(json.length(), start + each));
      pieces.add(piece(record, pieces.size() + 1, count, text));
    }
    return pieces;
  }

  private static String piece(Stored record, int number, int count, String text) {
    var escaped = new StringBuilder();
    JsonStringEncoder.getInstance().quoteAsString(text, escaped);
    return ("{\"v\":1,\"time\":\"%s\",\"server\":\"%s\",\"event\":\"%s\",\"run\":\"%s\",\"seq\":\"%d\","
            + "\"piece\":\"%d/%d\",\"text\":\"%s\"}")
        .formatted(
            record.field("time"),
            record.server(),
            record.field("event"),
            record.run(),
            record.seq(),
            number,
            count,
            escaped);
  }
}
