package latchkey.store.tokens;

import java.util.Optional;
import latchkey.model.Decision;
import latchkey.model.Refusal;
import latchkey.store.logins.LineSummary;
import latchkey.wire.Bytes;
import latchkey.wire.Since;

/**
 * A shard's final answer to one request to redeem.
 *
 * @param refusal empty for a login
 * @param tokenId empty if the shard has no such token
 * @param resend whether the answer comes from a receipt that an earlier copy left
 * @param line present if this very request opened the login
 * @param freeNumber if the line is barred, the number of a name that is not
 * @param attributes those that came with the request that opened the login
 * @param deposited whether the shard holds the login's audit record
 * @param origin for a login over RADIUS, what follows the token's id in its Class
 * @param mayBeForgotten the shard has no such token, but has lately lost state beside a move
 */
public record Redemption(
    Optional<Refusal> refusal,
    String tokenId,
    int privilege,
    boolean resend,
    Optional<LineSummary> line,
    @Since(2) long freeNumber,
    @Since(2) Bytes attributes,
    @Since(3) boolean deposited,
    @Since(5) String origin,
    @Since(6) boolean mayBeForgotten)
    implements Decision {
  static final Bytes NO_ATTRIBUTES = new Bytes(new byte[0]);

  public static Redemption refused(Refusal refusal, String tokenId) {
    return refused(refusal, tokenId, false);
  }

  private static Redemption refused(Refusal refusal, String tokenId, boolean mayBeForgotten) {
    return new Redemption(
        Optional.of(refusal),
        tokenId,
        0,
        false,
        Optional.empty(),
        0,
        NO_ATTRIBUTES,
        false,
        "",
        mayBeForgotten);
  }

  public static Redemption unknownOrForgotten() {
    return refused(Refusal.UNKNOWN_TOKEN, "", true);
  }

  /** No answer for a device: the token went to a region that a drain has since emptied. */
  static Redemption movedOn() {
    return refused(Refusal.NO_STORE, "");
  }

  /** Whether the shard has the token or its receipt. */
  public boolean isFound() {
    return !tokenId.isEmpty();
  }

  public boolean hasMovedOn() {
    return refusal.orElse(null) == Refusal.NO_STORE;
  }

  /** The answer to the request that opened its login. */
  public Redemption opening(Optional<LineSummary> summary, boolean isDeposited) {
    return new Redemption(
        refusal,
        tokenId,
        privilege,
        resend,
        summary,
        freeNumber,
        attributes,
        isDeposited,
        origin,
        false);
  }
}
