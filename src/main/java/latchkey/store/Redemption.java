package latchkey.store;

import java.util.Optional;
import latchkey.model.Refusal;

/**
 * A shard's final answer to one request to redeem.
 *
 * @param refusal empty for a login
 * @param tokenId empty if the shard has no such token
 * @param resend whether the answer comes from a receipt that an earlier copy left
 * @param line present if this very request opened the login
 */
public record Redemption(
    Optional<Refusal> refusal,
    String tokenId,
    int privilege,
    boolean resend,
    Optional<LineSummary> line) {
  public static Redemption refused(Refusal refusal, String tokenId) {
    return new Redemption(Optional.of(refusal), tokenId, 0, false, Optional.empty());
  }
}
