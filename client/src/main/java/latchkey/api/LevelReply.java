package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's feature level. An upgrade is due while the two differ.
 *
 * @param supported the newest that the server which answers supports
 * @param retired the ids of the principals and devices whose plain names an upgrade leaves retired,
 *     or would
 */
public record LevelReply(int committed, int supported, @Nullable List<String> retired) {
  public LevelReply(int committed, int supported) {
    this(committed, supported, null);
  }
}
