package latchkey.api;

import java.util.List;

/** {@code GET /v1/locks}: the locks that stand on one subject. */
public record LocksReply(List<Lock> locks) {
  public static final String BY_OPERATOR = "operator";
  public static final String BY_WRONG_CODES = "wrong-codes";

  /**
   * A standing lock.
   *
   * @param index what an unlock names to release it
   * @param cause {@code operator} or {@code wrong-codes}
   */
  public record Lock(long index, String cause) {}
}
