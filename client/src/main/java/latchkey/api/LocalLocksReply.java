package latchkey.api;

import java.util.List;

/**
 * {@code GET /v1/local-locks}: the locks that only one region enforces.
 *
 * @param unanswered regions that may have others
 */
public record LocalLocksReply(List<LocalLockRow> locks, List<String> unanswered) {
  /** What a lock that was refused is told. */
  public static final String HINT =
      "To shut somebody out of this region meanwhile, run: latchkey lock --here SUBJECT";

  /**
   * One of them.
   *
   * @param lock what an unlock names to lift it
   * @param signIn its author's
   * @param state {@code pending} if it is to be saved, as far as this server knows; else {@code
   *     held}
   */
  public record LocalLockRow(
      long lock, String region, String subject, String signIn, String at, String state) {}
}
