package latchkey.server.login;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import latchkey.model.Digest;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.credentials.Token;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.layout.Layout;
import latchkey.model.marks.Minted;
import latchkey.model.platforms.Line;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;
import latchkey.server.Core;
import latchkey.server.Stake;
import latchkey.server.Turns;
import latchkey.server.decide.Asker;
import latchkey.server.decide.LineCache;
import latchkey.server.decide.PortExecs;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.store.logins.SessionRecord;
import latchkey.store.tokens.Deposit;
import latchkey.store.tokens.Redemption;
import latchkey.wire.Bytes;
import latchkey.wire.Codec;
import org.jspecify.annotations.Nullable;

/** Opens logins, and passes on what devices say of their sessions. Any thread may call it. */
public final class Logins {
  /** Words an acceptance from the estate under which its login is decided. */
  public interface Offer {
    Offer NOTHING = (_, _, _) -> new byte[0];

    byte[] to(Asker asker, boolean inAnEmergency, Estate estate);
  }

  /**
   * Half of a receipt's life. An acceptance that has waited longer in a stalled server is withheld,
   * since another copy may have been refused meanwhile (P2). No device is still waiting for it.
   */
  private static final long OLDEST_ACCEPTANCE_MS = 30_000;

  private static final long LAST_MOMENT_MS = Core.DEVICE_PATIENCE_MS + 50;

  private static final Redemption NOT_A_TOKEN = Redemption.refused(Refusal.NOT_A_TOKEN, "");

  private final Core core;
  private final LineCache cache;
  private final Naming naming;
  private final SessionReports reports;

  /** Numbers them. It starts from the time, so that a server's runs do not repeat one another. */
  private final AtomicLong attempts;

  public Logins(Core core, LineCache cache) {
    this.core = core;
    this.cache = cache;
    naming = new Naming(core);
    reports = new SessionReports(core, cache);

    attempts = new AtomicLong(core.loop.wallMs() * 1000);
  }

  /** What its shard knows of a token, unless that has been used or has expired. */
  public CompletableFuture<Optional<Minted>> unspent(Token token) {
    return core.loop.call(() -> core.shard(token.shard()).findToken(token.hash(), Core.HOLD_MS));
  }

  /**
   * Redeems a token, within 2 s. A result is final, and the same for each copy of the request. A
   * failure means that nothing is known: answer ERROR or stay silent, since it may have been spent.
   *
   * @param protocolId the TACACS+ session id, or the RADIUS identifier and authenticator
   * @param attributes what the acceptance of a RADIUS request is to carry, so that each copy's does
   */
  public CompletableFuture<Redemption> redeem(
      Asker asker, String password, byte[] protocolId, Offer attributes) {
    long startMs = core.loop.monotonicMs();
    Token token = Token.parse(password).orElse(null);
    String attempt = Long.toString(attempts.incrementAndGet(), Character.MAX_RADIX);
    CompletableFuture<Redemption> result =
        token == null
            ? completedFuture(NOT_A_TOKEN)
            : exists(token.shard())
                .thenCompose(
                    exists ->
                        exists
                            ? redeem(asker, token, protocolId, attributes, attempt, startMs)
                            : completedFuture(NOT_A_TOKEN));
    return result
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                core.audit.note("redeem", fields(asker, Refused.reasonOf(failure).code(), attempt));
              }
            })
        .thenCompose(
            redemption ->
                audited(asker, token, redemption, startMs)
                    .thenCombine(
                        PortExecs.vouchFor(core, asker, redemption, startMs), (it, _) -> it));
  }

  private CompletableFuture<Redemption> redeem(
      Asker asker, Token token, byte[] protocolId, Offer attributes, String attempt, long startMs) {

    Digest hash = token.hash();
    // A receipt from the first feature level knows its request only by the name of that time.
    String name =
        core.view().estate().lineages().firstNameAt(asker.device().name(), asker.address());
    Digest request = Sameness.of(name, asker, protocolId);
    Depositor depositor = core.depositors.of(token.shard());
    Bytes record = depositor.recordOf("redeem", fields(asker, "ok", attempt));
    return core.distantLocks
        .watchUnlessIn(token.shard().region(), asker.line())
        .thenCompose(
            _ ->
                naming.ask(
                    asker,
                    startMs + Core.DEVICE_PATIENCE_MS - core.loop.monotonicMs(),
                    named ->
                        new TokenSearch(
                                core,
                                token.shard(),
                                shard ->
                                    redeem(
                                        core.shard(shard),
                                        token,
                                        request,
                                        named.line(),
                                        () ->
                                            senderOf(named, token, protocolId, attributes, startMs),
                                        shard.equals(token.shard()) ? record : Deposit.NO_RECORD,
                                        startMs))
                            .from(named.line(), startMs + Core.DEVICE_PATIENCE_MS)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                depositor.failed(
                    StoreCommand.Redeem.depositId(hash), record, Refused.reasonOf(failure));
              }
            });
  }

  /** Read the lease first: the view at a request's arrival may be of any age. */
  private StoreCommand.Sender senderOf(
      Asker asker, Token token, byte[] protocolId, Offer attributes, long startMs) {
    naming.requireProven(asker);
    return new StoreCommand.Sender(
        asker.address(),
        Sameness.of(textOf(asker.address()), asker, protocolId),
        new Bytes(attributes.to(asker, token.isForAnEmergency(), core.foresight.estate())),
        core.settings.rememberedShells(),
        asker.remoteAddress(),
        asker.exchange().promptedMsAgo() + core.loop.monotonicMs() - startMs,
        asker.exchange().wasPrompted());
  }

  /**
   * A refusal is final, and the shard may have been added just now. Its witness would know of that.
   */
  private CompletableFuture<Boolean> exists(Layout.Shard shard) {
    if (core.around.layout().has(shard)) {
      return completedFuture(true);
    }
    var known =
        core.loop.call(
            () ->
                core.shard(shard.witness())
                    .report()
                    .thenCompose(
                        report ->
                            core.progress.await(
                                () ->
                                    core.mirror.index() >= report.markIndex()
                                        || core.around.layout().has(shard),
                                Core.HOLD_MS)));
    return core.failingAfter(Core.HOLD_MS, Refusal.NO_STORE, known)
        .thenApply(
            caughtUp -> {
              if (!caughtUp) {
                throw new Refused(Refusal.NO_LEASE);
              }
              return core.around.layout().has(shard);
            });
  }

  /** Passes a start record on to its shard in the background. No reply waits for that. */
  public void shellStarted(Asker asker, ShellRecord record) {
    reports.add(SessionRecord.Kind.START, asker, record);
  }

  /** The same for a stop record. */
  public void shellStopped(Asker asker, ShellRecord record) {
    reports.add(SessionRecord.Kind.STOP, asker, record);
  }

  private CompletableFuture<Redemption> redeem(
      StoreClient shard,
      Token token,
      Digest request,
      Line line,
      Supplier<StoreCommand.Sender> sender,
      Bytes record,
      long startMs) {
    long lifetimeMs = core.settings.loginLifetime().toMillis();
    // Even with no lease the shard is asked, since a receipt may hold the answer.
    return askUnder(
        token,
        startMs + Core.HOLD_MS,
        standing -> {
          Supplier<StoreCommand.Redeem> redeem =
              () ->
                  new StoreCommand.Redeem(
                      token.hash(),
                      request,
                      line,
                      standing,
                      lifetimeMs,
                      Optional.of(sender.get()),
                      record,
                      Optional.ofNullable(
                              token.isForAnEmergency() && standing == Standing.CURRENT
                                  ? Refusal.NOT_CUT
                                  : core.localLocks().against(line))
                          .or(
                              () ->
                                  Optional.ofNullable(
                                      core.distantLocks.atTheHomeOf(line).against(line))));
          long deadlineMs = startMs + Core.DEVICE_PATIENCE_MS;
          return core.foresight
              .vet(line, token.isForAnEmergency(), redeem, shard, deadlineMs)
              .thenCompose(vetted -> decide(vetted, shard, startMs, deadlineMs));
        });
  }

  /**
   * An emergency's token is decided only by a server of its own region, and only its shard knows
   * which cut it was for. A server that is current knows that every cut is over.
   */
  private CompletableFuture<Redemption> askUnder(
      Token token, long deadlineMs, Function<Standing, CompletableFuture<Redemption>> ask) {
    if (!token.isForAnEmergency()) {
      return core.lease.askUnder(deadlineMs, ask);
    }
    return core.emergency.isHere(token.shard().region())
        ? core.emergency.askUnder(deadlineMs, ask)
        : ask.apply(Standing.UNSURE);
  }

  /** What a shard must have reached to know of each drain that could concern the line, or 0. */
  private long drainedAt(Line line) {
    Layout layout = core.around.layout();
    Device device = core.view().estate().devices().get(line.device());
    boolean concerned =
        device == null
            || line.mayBeKeptAnywhere()
            || layout.drains().of(layout.regionOf(device, line)) != null;
    return concerned ? layout.drains().changedAt() : 0;
  }

  /** A server that may not serve opens no login, so the shard may lack all its index but drains. */
  private CompletableFuture<Redemption> decide(
      StoreCommand.Redeem redeem, StoreClient shard, long startMs, long deadlineMs) {
    var decision =
        shard.prepare(
            redeem.standing().serves()
                ? core.knowledge().indexFor(redeem.line().user(), redeem.line().device())
                : drainedAt(redeem.line()),
            () -> redeem,
            Redemption.class,
            Turns.Rank.REDEMPTION.place(),
            deadlineMs);
    return core.turns.call(
        Turns.Rank.REDEMPTION,
        () -> decision.get().thenApply(it -> cached(redeem.line(), it, startMs)));
  }

  /** On the loop, so that no older yes follows a newer no into the cache. */
  private Redemption cached(Line line, Redemption redemption, long askedAtMs) {
    redemption.line().ifPresent(summary -> cache.put(line, summary, askedAtMs));
    return redemption;
  }

  private static String textOf(Prefix address) {
    return address.high() + " " + address.low();
  }

  /** A login opens only once its shard or the audit log holds its record (P13). */
  private CompletableFuture<Redemption> audited(
      Asker asker, @Nullable Token token, Redemption redemption, long startMs) {
    Refusal refusal = redemption.refusal().orElse(null);
    String roles = refusal == null && token != null && !latchkey.runtime.Knobs.has('x') ? rolesOf(asker, token) : "";
    String[] fields =
        fields(asker, refusal == null ? "ok" : refusal.code(), redemption, roles, startMs);
    if (refusal == Refusal.NOT_A_TOKEN || refusal == Refusal.UNKNOWN_TOKEN) {
      core.audit.noteStranger(asker.device().name(), "redeem", fields);
    } else if (refusal == Refusal.ALREADY_USED || (refusal != null && redemption.resend())) {
      // By token, so that a flood of wrong passwords at the device hides no replay.
      core.audit.noteStranger(redemption.tokenId(), "redeem", fields);
    } else if (refusal != null) {
      core.audit.note("redeem", fields);
    } else {
      CompletableFuture<?> kept =
          Stake.LOGIN.record(core, redemption.deposited(), "redeem", fields);
      if (token != null && redemption.deposited()) {
        long id = StoreCommand.Redeem.depositId(token.hash());
        kept = core.depositors.of(token.shard()).settleAfter(id, kept);
      }
      return core.failingAfter(
              startMs + LAST_MOMENT_MS - core.loop.monotonicMs(),
              Refusal.NO_AUDIT,
              kept.thenApply(
                  _ -> {
                    if (core.loop.monotonicMs() - startMs > OLDEST_ACCEPTANCE_MS) {
                      throw new Refused(Refusal.NO_STORE);
                    }
                    return redemption;
                  }))
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  core.audit.note(
                      "redeem",
                      fields(asker, Refused.reasonOf(failure).code(), redemption, "", startMs));
                }
              });
    }
    return completedFuture(redemption);
  }

  /** For an attempt that its shard has not answered, and whose token's id is therefore unknown. */
  private String[] fields(Asker asker, String outcome, String attempt) {
    return asker.auditFields(
        "outcome",
        outcome,
        core.userNames.loggable(asker.user()),
        "protocol",
        asker.protocol(),
        "attempt",
        attempt);
  }

  /** As this server has them. The shard may have been a change ahead. */
  private String rolesOf(Asker asker, Token token) {
    Occasion occasion = asker.occasion(core.lease.timeMs()).inAnEmergency(token.isForAnEmergency());
    Rights rights =
        core.view().estate().rights(asker.line().user(), asker.line().device(), occasion);
    return rights == null ? "" : rights.roles().stream().map(Role::name).collect(joining(" "));
  }

  private String[] fields(
      Asker asker, String outcome, Redemption redemption, String roles, long startMs) {
    return asker.auditFields(
        "outcome",
        outcome,
        redemption.refusal().isEmpty() && !redemption.resend()
            ? asker.user()
            : core.userNames.loggable(asker.user()),
        "protocol",
        asker.protocol(),
        "token",
        redemption.tokenId(),
        "resend",
        redemption.resend() ? "true" : "",
        "roles",
        roles,
        "took_ms",
        Long.toString(core.loop.monotonicMs() - startMs));
  }

  /** What the copies of one request from a device have in common. Shards keep its hash. */
  record Sameness(
      String device,
      String user,
      String port,
      String remoteAddress,
      boolean overRadius,
      byte[] rest) {
    private static final Codec<Sameness> CODEC = Codec.of(Sameness.class);

    static Digest of(String device, Asker asker, byte[] rest) {
      return Digest.of(
          CODEC.encode(
              new Sameness(
                  device,
                  Names.fold(asker.user()),
                  asker.port(),
                  asker.remoteAddress(),
                  asker.line().isOverRadius(),
                  rest)));
    }

    static Digest ofRecord(String label, Asker asker, ShellRecord record) {
      return of(label, asker, String.join("\0", record.fields()).getBytes(UTF_8));
    }
  }
}
