package latchkey.api;

import java.util.List;

/** {@code GET /v1/locks}: the locks that stand on one subject. */
public record LocksReply(List<Lock> locks) {
  public static final String BY_OPERATOR = "operator";
  public static final String BY_WRONG_CODES = "wrong-codes";

  /** The cause of a local lock is this, and then its region. */
  public static final String LOCAL_IN = "local:";

  /**
   * A standing lock.
   *
   * @param index what an unlock names to release it
   * @param cause {@code operator}, {@code wrong-codes} or {@code local:REGION}
   */
  public record Lock(long index, String cause) {}
}
