package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/retired-names}: whose plain names wait for a close.
 *
 * @param seen what a close takes back. Absent unless every region has this index
 */
public record RetiredNamesReply(
    List<Retired> retired, @Nullable Long seen, List<String> unanswered) {
  /** Stands for every plain name, after a restore or an override. */
  public static final String ERA = "era";

  /**
   * One reason why plain names are retired.
   *
   * @param subject {@code principal:NAME}, {@code device:NAME} or {@link #ERA}
   * @param index that of the newest change that retired its names
   */
  public record Retired(String subject, long index) {}
}
