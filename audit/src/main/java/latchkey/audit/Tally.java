package latchkey.audit;

import com.github.luben.zstd.Zstd;
import java.util.List;
import latchkey.wire.Codec;

/**
 * Some records, counted in groups that have the same user, device, command and outcome. A group
 * gives each of those as an index into a list of the distinct ones. The same group may come in
 * other tallies too.
 *
 * <p>Texts are as they are stored: with their JSON escapes, and masked only as their release did. A
 * record with no such field has an empty one.
 *
 * @param users principals: in lower case, and without the tag of a login name
 * @param groups five numbers for each
 */
public record Tally(
    List<String> users,
    List<String> devices,
    List<String> commands,
    List<String> outcomes,
    long[] groups,
    long oldestMs,
    long newestMs) {
  static final int NUMBERS = 5;
  private static final Codec<Tally> CODEC = Codec.of(Tally.class);
  private static final int MOST_BYTES = 256 << 20;

  public int size() {
    return groups.length / NUMBERS;
  }

  public int user(int group) {
    return (int) groups[group];
  }

  public int device(int group) {
    return (int) groups[size() + group];
  }

  public int command(int group) {
    return (int) groups[2 * size() + group];
  }

  public int outcome(int group) {
    return (int) groups[3 * size() + group];
  }

  public long count(int group) {
    return groups[4 * size() + group];
  }

  byte[] compressed() {
    return Zstd.compress(CODEC.encode(this), 1);
  }

  static Tally decompress(byte[] bytes) {
    long size = Math.min(Zstd.getFrameContentSize(bytes), MOST_BYTES);
    return CODEC.decode(Zstd.decompress(bytes, (int) size));
  }
}
