package latchkey.store;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.model.Digest;
import latchkey.model.Line;
import latchkey.model.Minted;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.wire.Codec;
import latchkey.wire.FrozenPart;
import org.jspecify.annotations.Nullable;

/** A shard's tokens, each unspent or decided. The one place where a token is spent (P1, P2). */
final class Tokens {
  private record Unspent(Digest hash, Minted minted, long number, long expiresAtMs) {}

  /** Any receipt spends its token, a refusal's too, so no later copy can get another answer. */
  private record Receipt(
      Digest hash,
      Digest request,
      String tokenId,
      Optional<Refusal> refusal,
      int privilege,
      long decidedAtMs) {
    Redemption answer(Digest asked) {
      return asked.equals(request)
          ? new Redemption(refusal, tokenId, privilege, true, Optional.empty())
          : Redemption.refused(Refusal.ALREADY_USED, tokenId);
    }
  }

  /** The promised minute, and time for the first answer to reach the device. */
  private static final long RECEIPT_LIFETIME_MS = 65_000;

  private static final int MAX_UNSPENT = 1_000_000;
  private static final Codec<Unspent> UNSPENT = Codec.of(Unspent.class);
  private static final Codec<Receipt> RECEIPTS = Codec.of(Receipt.class);

  private final Mirror mirror;
  private final Lines lines;
  private final SequencedMap<Digest, Unspent> unspent = new LinkedHashMap<>();
  private final SequencedMap<Digest, Receipt> receipts = new LinkedHashMap<>();
  private long lastNumber;

  Tokens(Mirror mirror, Lines lines) {
    this.mirror = mirror;
    this.lines = lines;
  }

  Issued mint(StoreCommand.Mint mint, long nowMs) {
    View view = mirror.view();
    var minted = new Minted(mint.signIn(), mint.device(), mint.serial(), view.index());
    Refusal refusal =
        nowMs >= mint.signIn().expiresAtMs() ? Refusal.SIGN_IN_EXPIRED : view.against(minted);
    if (refusal != null || unspent.size() >= MAX_UNSPENT) {
      throw new Refused(refusal != null ? refusal : Refusal.OVERLOADED);
    }
    var token = new Unspent(mint.hash(), minted, ++lastNumber, nowMs + mint.lifetimeMs());
    unspent.put(mint.hash(), token);
    return new Issued(token.expiresAtMs());
  }

  /**
   * The answer that a receipt gives, or null. Once there, it is final, so any member may read it.
   */
  @Nullable Redemption decided(StoreCommand.Redeem redeem) {
    Receipt receipt = receipts.get(redeem.hash());
    return receipt == null ? null : receipt.answer(redeem.request());
  }

  Redemption redeem(StoreCommand.Redeem redeem, long nowMs) {
    Redemption earlier = decided(redeem);
    if (earlier != null) {
      return earlier;
    }
    Unspent token = unspent.get(redeem.hash());
    // These refusals can never turn out otherwise, so they need no receipt.
    if (token == null || nowMs >= token.expiresAtMs() || !isFor(token.minted(), redeem.line())) {
      return Redemption.refused(
          Refusal.UNKNOWN_TOKEN, token == null ? "" : token.minted().subject().id());
    }
    if (redeem.standing() == Standing.UNSURE) {
      throw new Refused(Refusal.NO_LEASE);
    }
    return decide(token, redeem, nowMs);
  }

  void expire(long nowMs, int budget) {
    Oldest.drop(unspent, token -> token.expiresAtMs() <= nowMs, budget, _ -> {});
    Oldest.drop(
        receipts, receipt -> receipt.decidedAtMs() + RECEIPT_LIFETIME_MS <= nowMs, budget, _ -> {});
  }

  /** For when spends may have been forgotten. */
  void dropUnspent() {
    unspent.clear();
  }

  private Redemption decide(Unspent token, StoreCommand.Redeem redeem, long nowMs) {
    Line line = redeem.line();
    Optional<Refusal> refusal = Optional.ofNullable(objection(token.minted(), redeem));
    int privilege =
        refusal.isEmpty() ? mirror.view().estate().privilege(line.user(), line.device()) : 0;
    String tokenId = token.minted().subject().id();
    unspent.remove(token.hash());
    receipts.put(
        token.hash(),
        new Receipt(token.hash(), redeem.request(), tokenId, refusal, privilege, nowMs));
    if (refusal.isPresent()) {
      return Redemption.refused(refusal.get(), tokenId);
    }
    lines.open(line, token.minted(), token.number(), nowMs, redeem.loginLifetimeMs());
    return new Redemption(
        refusal, tokenId, privilege, false, Optional.of(lines.summary(line, nowMs)));
  }

  private @Nullable Refusal objection(Minted token, StoreCommand.Redeem redeem) {
    Refusal refusal =
        redeem.standing() == Standing.STALE ? Refusal.STALE : mirror.view().against(token);
    return refusal == null && lines.isBarred(redeem.line()) ? Refusal.BARRED : refusal;
  }

  private static boolean isFor(Minted token, Line line) {
    return token.device().equals(line.device()) && token.signIn().principal().equals(line.user());
  }

  FrozenPart freeze() {
    return FrozenPart.all(
        FrozenPart.ofLongs(lastNumber),
        FrozenPart.of(UNSPENT, unspent.values()),
        FrozenPart.of(RECEIPTS, receipts.values()));
  }

  void restore(DataInputStream in) throws IOException {
    unspent.clear();
    receipts.clear();
    lastNumber = in.readLong();
    UNSPENT.readAll(in).forEach(token -> unspent.put(token.hash(), token));
    RECEIPTS.readAll(in).forEach(receipt -> receipts.put(receipt.hash(), receipt));
  }
}
