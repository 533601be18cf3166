package latchkey.store.tokens;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.model.Decision;
import latchkey.model.Digest;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.SignIn;
import latchkey.model.layout.Drain;
import latchkey.model.layout.Growth;
import latchkey.model.layout.Layout;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.RadiusSession;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Policy;
import latchkey.store.Home;
import latchkey.store.Oldest;
import latchkey.store.StoreCommand;
import latchkey.store.StoreCommand.Sender;
import latchkey.store.logins.Lines;
import latchkey.store.logins.Opening;
import latchkey.store.tables.Holdings;
import latchkey.wire.Bytes;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/** A shard's tokens, each unspent or decided. The one place where a token is spent (P1, P2). */
public final class Tokens {
  /**
   * @param nameNumber that of the login name which came with it, or {@link #NO_NAME}
   * @param misused the requests that showed it with the wrong user or device. An edit of the
   *     inventory could otherwise make a copy of one the right one.
   * @param standIn see {@link StoreCommand.Mint}
   */
  public record Unspent(
      Digest hash,
      Minted minted,
      long number,
      long expiresAtMs,
      @Since(2) long nameNumber,
      @Since(2) List<Digest> misused,
      @Since(5) Optional<StandIn> standIn) {
    Unspent misusedBy(Digest request) {
      var all = new ArrayList<>(misused);
      all.add(request);
      return new Unspent(hash, minted, number, expiresAtMs, nameNumber, List.copyOf(all), standIn);
    }

    Unspent withNoName() {
      return new Unspent(hash, minted, number, expiresAtMs, NO_NAME, misused, standIn);
    }
  }

  /**
   * Any receipt spends its token, a refusal's too, so no later copy can get another answer.
   *
   * @param sent the request again, as its {@link Sender} has it
   */
  public record Receipt(
      Digest hash,
      Digest request,
      String tokenId,
      Optional<Refusal> refusal,
      int privilege,
      long decidedAtMs,
      @Since(2) Optional<Digest> sent,
      @Since(2) List<Digest> misused,
      @Since(2) long freeNumber,
      @Since(2) Bytes attributes,
      @Since(5) String origin,
      @Since(6) Optional<StandIn> standIn) {
    public Subject token() {
      return Subject.parse(Subject.Kind.TOKEN, tokenId);
    }

    Redemption answer(StoreCommand.Redeem asked) {
      Optional<Digest> copy = asked.sender().map(Sender::request);
      boolean bothHaveSenders = sent.isPresent() && copy.isPresent();
      if (bothHaveSenders ? sent.equals(copy) : request.equals(asked.request())) {
        return redemption(true);
      }
      boolean refusedBefore = copy.filter(misused::contains).isPresent();
      return Redemption.refused(
          refusedBefore ? Refusal.UNKNOWN_TOKEN : Refusal.ALREADY_USED, tokenId);
    }

    Receipt laterBy(long ms) {
      return new Receipt(
          hash,
          request,
          tokenId,
          refusal,
          privilege,
          decidedAtMs + ms,
          sent,
          misused,
          freeNumber,
          attributes,
          origin,
          standIn);
    }

    Redemption redemption(boolean resend) {
      return new Redemption(
          refusal,
          tokenId,
          privilege,
          resend,
          Optional.empty(),
          freeNumber,
          attributes,
          false,
          origin,
          false);
    }
  }

  /**
   * A token that has moved unspent with its device. It still spells out this shard, which passes
   * its requests on for as long as the other may have a receipt.
   *
   * @param returning the token, if an undrain would bring it or its receipt back to this region
   */
  public record Forwarded(
      Digest hash,
      int shard,
      Growth.Step step,
      long untilMs,
      @Since(5) Optional<Layout.Shard> abroad,
      @Since(6) Optional<Minted> returning)
      implements Decision {}

  /** In place of a name that can no longer be taken to have been free at the mint. */
  private static final long NO_NAME = -1;

  /** The promised minute, and time for the first answer to reach the device. */
  private static final long RECEIPT_LIFETIME_MS = 65_000;

  /** Far more than the clocks of two groups may differ by. */
  public static final long CLOCK_SLACK_MS = 60_000;

  /** How long after a token's expiry its requests are passed on. */
  public static final long FORWARDING_MS = RECEIPT_LIFETIME_MS + CLOCK_SLACK_MS;

  private static final Codec<Forwarded> FORWARDED = Codec.of(Forwarded.class);

  static final int MAX_UNSPENT = 1_000_000;

  /** The next wrong use spends the token, so that its refusals can all be remembered. */
  private static final int MAX_MISUSES = 32;

  private static final Codec<Unspent> UNSPENT = Codec.of(Unspent.class);
  private static final Codec<Receipt> RECEIPTS = Codec.of(Receipt.class);

  public final Holdings unspentHeld = new Holdings();
  private final Holdings unspentOnDevices = new Holdings();
  public final Holdings receiptsHeld = new Holdings();
  public final Home home;
  private final Mirror mirror;
  private final Supplier<Lines> lines;
  private final SequencedMap<Digest, Unspent> unspent = new LinkedHashMap<>();
  private PackedQueue<Receipt, Holdings.Held> receipts = new PackedQueue<>(RECEIPTS);
  private final SequencedMap<Digest, Forwarded> forwarded = new LinkedHashMap<>();
  private final MintedPrivileges privileges = new MintedPrivileges();
  private long lastNumber;

  /** A drain that copies receipts in shares has taken this many of the oldest. */
  private int receiptsCopied;

  public Tokens(Home home, Supplier<Lines> lines) {
    this.home = home;
    mirror = home.mirror();
    this.lines = lines;
  }

  public Issued mint(StoreCommand.Mint mint, long nowMs) {
    View view = mirror.view();
    var minted = new Minted(mint.signIn(), mint.device(), mint.serial(), view.index());
    Refusal refusal =
        nowMs >= mint.signIn().expiresAtMs()
            ? Refusal.SIGN_IN_EXPIRED
            : view.against(minted, Occasion.at(nowMs));
    if (refusal != null || unspent.size() >= MAX_UNSPENT) {
      throw new Refused(refusal != null ? refusal : Refusal.OVERLOADED);
    }
    long name = lines.get().nameFor(minted, mint.standIn(), nowMs);
    lines.get().minted(mint.lifetimeMs());
    var token =
        new Unspent(
            mint.hash(),
            minted,
            ++lastNumber,
            nowMs + mint.lifetimeMs(),
            name,
            List.of(),
            mint.standIn());
    keep(token);
    if (latchkey.runtime.Knobs.has('p')) { privileges.remember(token, view.estate(), unconditionalPrivilege(minted)); }
    return new Issued(token.expiresAtMs(), name);
  }

  /** A second search costs little while all that it reads is in the CPU's caches. */
  private int unconditionalPrivilege(Minted token) {
    SignIn signIn = token.signIn();
    return signIn.isForAnEmergency() || !Feature.ROLES_THAT_ONLY_DENY.isOnAt(mirror.level())
        ? Policy.NO_ROLE
        : mirror.view().estate().unconditionalPrivilege(signIn.principal(), token.device());
  }

  public long newestMint() {
    return lastNumber;
  }

  /** No token with a lower number can still be redeemed. */
  public long oldestUnspent() {
    return unspent.isEmpty() ? lastNumber + 1 : unspent.firstEntry().getValue().number();
  }

  /**
   * The answer that a receipt gives, or null. Once there, it is final, so any member may read it.
   */
  public @Nullable Redemption decided(StoreCommand.Redeem redeem) {
    Receipt receipt = receipts.get(redeem.hash());
    return receipt == null || mayBeAnUnknownCopy(receipt, redeem) ? null : receipt.answer(redeem);
  }

  /** Its answer says nothing of the line. */
  public Redemption redeem(StoreCommand.Redeem redeem, long nowMs) {
    Redemption earlier = decided(redeem);
    if (earlier != null) {
      return earlier;
    }
    if (receipts.contains(redeem.hash())) {
      throw new Refused(Refusal.NO_LEASE);
    }
    Unspent token = unspent.get(redeem.hash());
    if (token == null && forwarded.containsKey(redeem.hash())) {
      return Redemption.movedOn();
    }
    // These refusals can never turn out otherwise, so they need no receipt.
    if (token == null || nowMs >= token.expiresAtMs() || wasMisusedBy(token, redeem)) {
      return Redemption.refused(
          Refusal.UNKNOWN_TOKEN, token == null ? "" : token.minted().subject().id());
    }
    home.requireNameRead(redeem.line());
    if (!isFor(token.minted(), redeem)) {
      if (isMisnamed(token.minted(), redeem)) {
        throw Home.outdated();
      }
      return refuseMisuse(token, redeem, nowMs);
    }
    if (redeem.standing() == Standing.UNSURE) {
      throw new Refused(Refusal.NO_LEASE);
    }
    return decide(token, redeem, nowMs);
  }

  public void expire(long nowMs, int budget) {
    Oldest.drop(unspent, token -> token.expiresAtMs() <= nowMs, budget, token -> count(token, -1));
    int before = receipts.size();
    receipts.expire(nowMs, budget, held -> receiptsHeld.add(held, -1));
    receiptsCopied = Math.max(0, receiptsCopied - (before - receipts.size()));
    Oldest.drop(forwarded, token -> token.untilMs() <= nowMs, budget, _ -> {});
  }

  /** Empty unless the token is unspent, and a stand-in's. */
  public Optional<StandIn> standInOf(Digest hash) {
    return Optional.ofNullable(unspent.get(hash)).flatMap(Unspent::standIn);
  }

  public boolean expiresBy(Digest hash, long timeMs) {
    Unspent token = unspent.get(hash);
    return token != null && token.expiresAtMs() <= timeMs;
  }

  public Optional<Minted> unspent(Digest hash) {
    return Optional.ofNullable(unspent.get(hash)).map(Unspent::minted);
  }

  /** Null unless the token went to another shard, which has it or knows the way to it. */
  public @Nullable Forwarded forwarded(Digest hash) {
    Forwarded to = forwarded.get(hash);
    return to != null && to.abroad().filter(this::mayBeOff).isPresent() ? null : to;
  }

  private boolean mayBeOff(Layout.Shard shard) {
    Drain emptied = mirror.view().drains().emptied();
    return emptied != null && emptied.region() == shard.region();
  }

  /** Gives up the unspent tokens of these devices to that shard. */
  public List<Unspent> send(Predicate<String> devices, int shard, Growth.Step step, long nowMs) {
    return forward(unexpired(drop(devices), nowMs), shard, step, Optional.empty(), _ -> false);
  }

  /** Gives up these unspent tokens to a shard of another region. */
  public List<Unspent> sendAbroad(
      Predicate<Unspent> which,
      Predicate<Unspent> returns,
      Layout.Shard shard,
      Growth.Step step,
      long nowMs) {
    return forward(
        unexpired(dropIf(which), nowMs), shard.number(), step, Optional.of(shard), returns);
  }

  /** One that has expired may have been refused, and another shard's clock may be behind (P2). */
  private List<Unspent> unexpired(List<Unspent> tokens, long nowMs) {
    return Feature.STEPS_WITHOUT_CLOCKS.isOnAt(mirror.level())
        ? tokens.stream().filter(it -> nowMs < it.expiresAtMs()).toList()
        : tokens;
  }

  /** Before receipts follow their devices, and for the rest of a drain that began then. */
  public boolean copiesReceiptsInShares() {
    return receiptsCopied > 0 || !Feature.RECEIPTS_THAT_FOLLOW.isOnAt(mirror.level());
  }

  /** An even share of the receipts that have yet to go, so that the last turn leaves none. */
  public List<Receipt> shareOfReceipts(int turn, int turns) {
    int skipped = turn == 0 ? 0 : receiptsCopied;
    int count = Math.ceilDiv(receipts.size() - skipped, turns - turn);
    receiptsCopied = turn == turns - 1 ? 0 : skipped + count;
    return receipts.values(skipped, count);
  }

  /** The receipts for devices whose names have such a hash code. */
  public Stream<Receipt> receiptsFor(IntPredicate deviceHash) {
    return receipts.values(deviceHash);
  }

  /** Takes receipts that left their shard this long ago, by the two shards' clocks. */
  public void adoptReceipts(List<Receipt> theirs, long agoMs) {
    for (Receipt receipt : theirs) {
      if (!receipts.contains(receipt.hash())) {
        forwarded.remove(receipt.hash());
        keepRestored(receipt.laterBy(agoMs));
      }
    }
  }

  /** Stops passing on the requests of these, in case they once left this shard. */
  public void takeBack(List<Unspent> returned) {
    returned.forEach(token -> forwarded.remove(token.hash()));
  }

  /** The same for those that would have come back by now, had anything been left of them. */
  public void stopWaitingFor(Predicate<Minted> overdue) {
    forwarded.values().removeIf(it -> it.returning().filter(overdue).isPresent());
  }

  private List<Unspent> forward(
      List<Unspent> sent,
      int shard,
      Growth.Step step,
      Optional<Layout.Shard> abroad,
      Predicate<Unspent> returns) {
    for (Unspent token : sent) {
      long untilMs = token.expiresAtMs() + FORWARDING_MS;
      Optional<Minted> returning = Optional.of(token).filter(returns).map(Unspent::minted);
      forwarded.put(
          token.hash(), new Forwarded(token.hash(), shard, step, untilMs, abroad, returning));
    }
    return sent;
  }

  public List<Unspent> drop(Predicate<String> devices) {
    return dropIf(it -> devices.test(it.minted().device()));
  }

  public List<Unspent> dropIf(Predicate<Unspent> which) {
    List<Unspent> dropped = unspent.values().stream().filter(which).toList();
    for (Unspent token : dropped) {
      unspent.remove(token.hash());
      count(token, -1);
    }
    return dropped;
  }

  /**
   * Takes another shard's tokens. Numbers order only the mints of one device, so each keeps its
   * own, and later mints here get higher ones.
   */
  public void adopt(List<Unspent> theirs, long theirNewestMint) {
    lastNumber = Math.max(lastNumber, theirNewestMint);
    if (!theirs.isEmpty()) {
      theirs.forEach(this::keep);
      unspent.values().stream()
          .sorted(Comparator.comparingLong(Unspent::number))
          .toList()
          .forEach(token -> unspent.putLast(token.hash(), token));
    }
  }

  /** For when spends may have been forgotten. */
  public void dropUnspent() {
    unspent.clear();
    privileges.forget();
    unspentHeld.clear();
    unspentOnDevices.clear();
  }

  /** For when shells may have been forgotten, whose names the mints have given out again. */
  public void doubtNames() {
    unspent.replaceAll((_, token) -> token.withNoName());
  }

  private void keep(Unspent token) {
    count(token, unspent.put(token.hash(), token) == null ? 1 : 0);
  }

  private void keep(Receipt receipt, String principal, String device) {
    long endsAtMs = receipt.decidedAtMs() + RECEIPT_LIFETIME_MS;
    receipts.add(
        receipt.hash(), receipt, device.hashCode(), receiptsHeld.addOne(principal), endsAtMs);
  }

  private void keepRestored(Receipt receipt) {
    Subject token = receipt.token();
    keep(receipt, token.principal(), token.device());
  }

  private void count(Unspent token, int change) {
    unspentHeld.add(token.minted().signIn().principal(), change);
    unspentOnDevices.add(holderAndDevice(token), change);
  }

  private static String holderAndDevice(Unspent token) {
    return token.minted().signIn().principal() + ' ' + token.minted().device();
  }

  private Redemption decide(Unspent token, StoreCommand.Redeem redeem, long nowMs) {
    Line line = redeem.line();
    lines.get().attempted(line, nowMs);
    int privilege = privilegeOf(token, occasionOf(redeem, nowMs));
    Refusal refusal = objection(token, redeem, privilege, nowMs);
    if (refusal != null) {
      return spend(token, redeem, refusal, 0, nowMs).redemption(false);
    }
    if (line.isOverRadius()
        && redeem.sender().isPresent()
        && attributesOf(redeem).array().length == 0) {
      throw new Refused(Refusal.NO_LEASE, "The server has yet to learn of the user's role.");
    }
    Receipt receipt = spend(token, redeem, null, privilege, nowMs);
    lines
        .get()
        .open(
            line,
            new Opening(
                token.minted(),
                token.number(),
                lastNumber,
                nowMs,
                redeem.loginLifetimeMs(),
                unspentOnDevices.of(holderAndDevice(token)) > 0,
                nowMs - redeem.sender().map(Sender::ageMs).orElse(0L),
                redeem.sender().filter(Sender::prompted).isPresent()),
            redeem.sender().map(Sender::rememberedShells).orElse(0));
    return receipt.redemption(false);
  }

  private int privilegeOf(Unspent token, Occasion occasion) {
    View view = mirror.view();
    int known = occasion.emergency() ? Policy.NO_ROLE : privileges.recall(token, view.estate());
    return known != Policy.NO_ROLE
        ? known
        : view.privilege(token.minted().signIn().principal(), token.minted().device(), occasion);
  }

  /** Such a server knows a request only by the name in its inventory, which may be an old one. */
  private boolean isFromTheFirstLevel(StoreCommand.Redeem redeem) {
    return redeem.sender().isEmpty() && Feature.REPEATABLE_REFUSALS.isOnAt(mirror.level());
  }

  private boolean mayBeAnUnknownCopy(Receipt receipt, StoreCommand.Redeem redeem) {
    return isFromTheFirstLevel(redeem)
        && redeem.standing() == Standing.UNSURE
        && !receipt.request().equals(redeem.request());
  }

  private Redemption refuseMisuse(Unspent token, StoreCommand.Redeem redeem, long nowMs) {
    if (isFromTheFirstLevel(redeem)) {
      throw new Refused(Refusal.NO_LEASE);
    }
    if (token.misused().size() >= MAX_MISUSES) {
      spend(token, redeem, Refusal.UNKNOWN_TOKEN, 0, nowMs);
    } else if (redeem.sender().isPresent()) {
      unspent.put(token.hash(), token.misusedBy(redeem.sender().get().request()));
    }
    return Redemption.refused(Refusal.UNKNOWN_TOKEN, token.minted().subject().id());
  }

  private Receipt spend(
      Unspent token,
      StoreCommand.Redeem redeem,
      @Nullable Refusal refusal,
      int privilege,
      long nowMs) {
    Line line = redeem.line();
    var receipt =
        new Receipt(
            token.hash(),
            redeem.request(),
            token.minted().subject().id(),
            Optional.ofNullable(refusal),
            privilege,
            nowMs,
            redeem.sender().map(Sender::request),
            token.misused(),
            refusal == Refusal.BARRED
                ? lines.get().nameToAdvise(token.minted(), token.standIn(), nowMs)
                : 0,
            refusal == null ? attributesOf(redeem) : Redemption.NO_ATTRIBUTES,
            refusal == null && line.isOverRadius() && Feature.LOGIN_NAMES.isOnAt(mirror.level())
                ? RadiusSession.originOf(token.minted())
                : "",
            token.standIn().filter(_ -> Feature.RECEIPTS_THAT_FOLLOW.isOnAt(mirror.level())));
    unspent.remove(token.hash());
    count(token, -1);
    Minted minted = token.minted();
    keep(receipt, minted.signIn().principal(), minted.device());
    return receipt;
  }

  private @Nullable Refusal objection(
      Unspent token, StoreCommand.Redeem redeem, int privilege, long nowMs) {
    Refusal refusal =
        redeem.standing() == Standing.STALE
            ? Refusal.STALE
            : againstNow(token.minted(), privilege, occasionOf(redeem, nowMs));
    if (refusal != null || redeem.locked().isPresent()) {
      return redeem.locked().orElse(refusal);
    }
    return lines.get().admits(redeem.line(), token) ? null : Refusal.BARRED;
  }

  /** It passed the marks at its mint, so they matter only if one may have hit its line since. */
  private @Nullable Refusal againstNow(Minted token, int privilege, Occasion occasion) {
    long touchedAt = mirror.touches().latest(token.signIn().principal(), token.device());
    // The privilege is for the line's kind of name, and an emergency's token may have a plain one.
    if (touchedAt > token.mintIndex()
        || occasion.emergency() != token.signIn().isForAnEmergency()) {
      return mirror.view().against(token, occasion);
    }
    return privilege == Policy.NO_ROLE ? Refusal.NO_ROLE : null;
  }

  private Occasion occasionOf(StoreCommand.Redeem redeem, long nowMs) {
    return redeem.occasion(nowMs).asReadAt(mirror.level());
  }

  /** The sender's inventory may be older than this shard's, in which the address is another's. */
  private boolean isFor(Minted token, StoreCommand.Redeem redeem) {
    Line line = redeem.line();
    return token.device().equals(line.device())
        && token.signIn().principal().equals(line.user())
        && (redeem.sender().isEmpty()
            || mirror.view().estate().isAt(line.device(), redeem.sender().get().address()));
  }

  /** Whether the token's own box has sent it, through a server that has an older record of it. */
  private boolean isMisnamed(Minted token, StoreCommand.Redeem redeem) {
    return Feature.SHELLS_IN_DOUBT.isOnAt(mirror.level())
        && !token.device().equals(redeem.line().device())
        && redeem.sender().stream()
            .anyMatch(sender -> mirror.view().estate().isAt(token.device(), sender.address()));
  }

  private static boolean wasMisusedBy(Unspent token, StoreCommand.Redeem redeem) {
    return redeem.sender().filter(it -> token.misused().contains(it.request())).isPresent();
  }

  private static Bytes attributesOf(StoreCommand.Redeem redeem) {
    return redeem
        .sender()
        .map(Sender::attributes)
        .filter(attributes -> attributes.array().length > 0)
        .orElse(Redemption.NO_ATTRIBUTES);
  }

  public FrozenPart freeze() {
    return FrozenPart.all(
        FrozenPart.ofLongs(lastNumber),
        FrozenPart.of(UNSPENT, unspent.values()),
        receipts.freeze(),
        FrozenPart.of(FORWARDED, forwarded.values()).onlyWith(Feature.GROWTH),
        FrozenPart.ofLongs(receiptsCopied).onlyWith(Feature.DRAINS));
  }

  public void restore(DataInputStream in) throws IOException {
    dropUnspent();
    receipts = new PackedQueue<>(RECEIPTS);
    receiptsHeld.clear();
    lastNumber = in.readLong();
    UNSPENT.readAll(in).forEach(this::keep);
    RECEIPTS.readEach(in, this::keepRestored);
    forwarded.clear();
    if (Feature.GROWTH.isOnAt(mirror.level())) {
      FORWARDED.readEach(in, token -> forwarded.put(token.hash(), token));
    }
    receiptsCopied = Feature.DRAINS.isOnAt(mirror.level()) ? (int) in.readLong() : 0;
  }
}
