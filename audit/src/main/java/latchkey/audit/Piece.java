package latchkey.audit;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Some bytes of a segment. A segment is a compressed file that only grows, and its name stands for
 * its bytes: every machine that has one has the whole of it or a start of it.
 *
 * @param pages those that the bytes add to, each as it is from its own start up to their end
 */
public record Piece(String segment, long offset, byte[] bytes, List<Page> pages, Ending ending) {
  private static final Pattern NAME =
      Pattern.compile("audit-[\\w.-]{1,200}-\\w+\\.(jsonl\\.zst|columns)");

  private static final Pattern NOT_IN_A_NAME = Pattern.compile("[^\\w.-]");

  /** How the name starts under which a whole numbered file is copied. */
  public static final String FILE_PREFIX = "audit-file-";

  /** Where the bytes stop. */
  public enum Ending {
    /** After a whole record, in a page that goes on. */
    BATCH,
    PAGE,
    /** After the index. */
    SEGMENT
  }

  public Piece {
    if (offset < 0 || (offset == 0 && !namesSegment(segment))) {
      throw new IllegalArgumentException("no segment starts so");
    }
  }

  /** The name of the segment that starts with this record. Those of one run sort in order. */
  static String nameFrom(Ranges.Range start) {
    return prefixOf(start.server())
        + String.format(Locale.ROOT, "%s-%012d.jsonl.zst", start.run(), start.first());
  }

  /** How the names start of all the segments that may hold these servers' records. */
  public static List<String> prefixesFor(List<String> servers) {
    return Stream.concat(servers.stream().map(Piece::prefixOf), Stream.of(FILE_PREFIX)).toList();
  }

  private static String prefixOf(String server) {
    String plain = NOT_IN_A_NAME.matcher(server).replaceAll("_");
    return "audit-" + plain.substring(0, Math.min(plain.length(), 100)) + '-';
  }

  public static boolean namesSegment(String fileName) {
    return NAME.matcher(fileName).matches();
  }

  public long end() {
    return offset + bytes.length;
  }

  public Ranges ranges() {
    return pages.stream().map(it -> it.extent().ranges()).reduce(Ranges.NONE, Ranges::plus);
  }
}
