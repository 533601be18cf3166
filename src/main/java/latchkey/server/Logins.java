package latchkey.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import latchkey.consensus.Done;
import latchkey.model.Digest;
import latchkey.model.Estate;
import latchkey.model.Layout;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Standing;
import latchkey.model.Token;
import latchkey.store.RecordNotes;
import latchkey.store.Redemption;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.wire.Bytes;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** Opens and closes logins for devices. The home shard decides; any thread may call this. */
public final class Logins {
  /** Words an acceptance from the estate under which its login is decided. */
  public interface Offer {
    Offer NOTHING = (_, _) -> new byte[0];

    byte[] to(Asker asker, Estate estate);
  }

  /**
   * A record that is lost leaves a shell counted for good, so it outlasts the device's patience.
   */
  private static final long RECORD_TIMEOUT_MS = 30_000;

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

  /** Numbers them. It starts from the time, so that a server's runs do not repeat one another. */
  private final AtomicLong attempts;

  Logins(Core core, LineCache cache) {
    this.core = core;
    this.cache = cache;
    naming = new Naming(core);
    attempts = new AtomicLong(core.loop.wallMs() * 1000);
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
        .thenCompose(redemption -> audited(asker, token, redemption, startMs));
  }

  private CompletableFuture<Redemption> redeem(
      Asker asker, Token token, byte[] protocolId, Offer attributes, String attempt, long startMs) {
    StoreClient shard = core.shard(token.shard());
    Digest hash = token.hash();
    // A receipt from the first feature level knows its request only by the name of that time.
    String name =
        core.view().estate().lineages().firstNameAt(asker.device().name(), asker.address());
    Digest request = sameness(name, asker, protocolId);
    Depositor depositor = core.depositorOf(token.shard());
    Bytes record = depositor.recordOf("redeem", fields(asker, "ok", attempt));
    return naming
        .ask(
            asker,
            startMs + Core.DEVICE_PATIENCE_MS - core.loop.monotonicMs(),
            named ->
                core.turns.call(
                    Turns.Rank.REDEMPTION,
                    () ->
                        redeem(
                            shard,
                            hash,
                            request,
                            named.line(),
                            () -> senderOf(named, protocolId, attributes),
                            record,
                            startMs)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                depositor.failed(
                    StoreCommand.Redeem.depositId(hash), record, Refused.reasonOf(failure));
              }
            });
  }

  /** Read the lease first: the view at a request's arrival may be of any age. */
  private StoreCommand.Sender senderOf(Asker asker, byte[] protocolId, Offer attributes) {
    naming.requireProven(asker);
    return new StoreCommand.Sender(
        asker.address(),
        sameness(textOf(asker.address()), asker, protocolId),
        new Bytes(attributes.to(asker, core.view().estate())),
        core.settings.rememberedShells());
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

  /** Counts a shell's start record. Fails unless the shard has it within 2 s. */
  public CompletableFuture<Done> shellStarted(Asker asker, ShellRecord record) {
    Function<Asker, CompletableFuture<Done>> sending =
        named -> {
          // It may still be on its way when the level rises, and must then be read as one from
          // before.
          boolean counted = countsShells();
          StoreCommand.Stamp stamp = stamp("start", named, record);
          var sent = counted ? stamp : new StoreCommand.Stamp(0, record.times(), named.address());
          var start = new StoreCommand.Start(named.line(), taskOf(named, record), sent);
          return counted ? send(named, start) : sendWithNotes(named, start, stamp.id());
        };
    return tell(asker, taskOf(asker, record).isEmpty() ? unlessAtTheFirstLevel(sending) : sending);
  }

  /** The same for a stop record. */
  public CompletableFuture<Done> shellStopped(Asker asker, ShellRecord record) {
    return tell(
            asker,
            onceProven(
                named -> {
                  StoreCommand.End end = endOf(named, record);
                  return countsShells()
                      ? send(named, end)
                      : sendWithNotes(
                          named,
                          end,
                          end.stamp().id(),
                          RecordNotes.idOfStopped(named.line(), end.stop().task()));
                }))
        .whenComplete((_, _) -> cache.forget(asker.line()));
  }

  /**
   * For a record that ends shells, and so can lift a bar. Only a server with a lease knows that the
   * record's key is still the device's.
   */
  private Function<Asker, CompletableFuture<Done>> onceProven(
      Function<Asker, CompletableFuture<Done>> sending) {
    Function<Asker, CompletableFuture<Done>> checking =
        named -> {
          if (core.lease.standing() == Standing.UNSURE) {
            throw new Refused(Refusal.NO_LEASE);
          }
          naming.requireProven(named);
          return sending.apply(named);
        };
    return named ->
        (core.lease.standing() == Standing.UNSURE
                ? core.loop.call(() -> core.lease.await(RECORD_TIMEOUT_MS))
                : completedFuture(Done.DONE))
            .thenCompose(_ -> checking.apply(named));
  }

  /**
   * For a record that the first level has no use for. A server that has started from an old
   * snapshot knows the level only once it has a lease.
   */
  private Function<Asker, CompletableFuture<Done>> unlessAtTheFirstLevel(
      Function<Asker, CompletableFuture<Done>> sending) {
    return named ->
        countsShells()
            ? sending.apply(named)
            : core.loop
                .call(() -> core.lease.require(RECORD_TIMEOUT_MS))
                .thenCompose(
                    _ -> countsShells() ? sending.apply(named) : completedFuture(Done.DONE));
  }

  private boolean countsShells() {
    return Feature.COUNTED_SHELLS.isOnAt(core.mirror.level());
  }

  /** Where the shard is not given a record's stamp, notes of it follow, for the next level. */
  private CompletableFuture<Done> sendWithNotes(
      Asker asker, StoreCommand.FromServer record, long... ids) {
    CompletableFuture<Done> sent = send(asker, record);
    if (asker.line().kind() != LineKind.UNASKED) {
      for (long id : ids) {
        var _ = sent.thenCompose(_ -> send(asker, RecordNotes.of(record.device(), id)));
      }
    }
    return sent;
  }

  private static StoreCommand.End endOf(Asker asker, ShellRecord record) {
    var stop =
        new StoreCommand.Stop(
            asker.line(),
            taskOf(asker, record),
            sameness(asker.device().name(), asker, bytesOf(record)),
            record.elapsedMs().orElse(0));
    return new StoreCommand.End(stop, record.elapsedMs().isPresent(), stamp("stop", asker, record));
  }

  /** The same for a record that the device has restarted, which says nothing without a time. */
  public CompletableFuture<Done> deviceRestarted(Asker asker, ShellRecord record) {
    return record.times().madeS() == 0
        ? completedFuture(Done.DONE)
        : tell(
            asker,
            onceProven(
                unlessAtTheFirstLevel(
                    named ->
                        send(
                            named,
                            new StoreCommand.Restart(
                                named.line().device(),
                                named.line().box(),
                                stamp("restart", named, record))))));
  }

  private CompletableFuture<Redemption> redeem(
      StoreClient shard,
      Digest hash,
      Digest request,
      Line line,
      Supplier<StoreCommand.Sender> sender,
      Bytes record,
      long startMs) {
    long lifetimeMs = core.settings.loginLifetime().toMillis();
    // Even with no lease the shard is asked, since a receipt may hold the answer.
    return core.lease
        .askUnder(
            startMs + Core.HOLD_MS,
            standing -> {
              var redeem =
                  new StoreCommand.Redeem(
                      hash,
                      request,
                      line,
                      standing,
                      lifetimeMs,
                      Optional.of(sender.get()),
                      record,
                      Optional.ofNullable(core.localLocks().against(line)));
              long leftMs = startMs + Core.DEVICE_PATIENCE_MS - core.loop.monotonicMs();
              return shard.decide(core.mirror.index(), () -> redeem, Redemption.class, leftMs);
            })
        .thenApply(
            redemption -> {
              redemption.line().ifPresent(summary -> cache.put(line, summary, startMs));
              return redemption;
            });
  }

  /**
   * The shard must know the device as this server does, since it may have just been moved there.
   */
  private CompletableFuture<Done> tell(
      Asker asker, Function<Asker, CompletableFuture<Done>> sending) {
    return core.failingAfter(
        Core.DEVICE_PATIENCE_MS, Refusal.NO_STORE, naming.ask(asker, RECORD_TIMEOUT_MS, sending));
  }

  private CompletableFuture<Done> send(Asker asker, StoreCommand.FromServer command) {
    return core.turns.call(
        Turns.Rank.SHELL_RECORD,
        () ->
            core.homeOf(asker.device())
                .decide(core.mirror.index(), () -> command, Done.class, RECORD_TIMEOUT_MS));
  }

  private static String taskOf(Asker asker, ShellRecord record) {
    return asker.line().hasTaskIds() ? record.task() : "";
  }

  private static StoreCommand.Stamp stamp(String kind, Asker asker, ShellRecord record) {
    long id = sameness(kind, asker, bytesOf(record)).high();
    return new StoreCommand.Stamp(id, record.times(), asker.address());
  }

  private static byte[] bytesOf(ShellRecord record) {
    return String.join("\0", record.fields()).getBytes(UTF_8);
  }

  private static String textOf(Prefix address) {
    return address.high() + " " + address.low();
  }

  /** A login opens only once its shard or the audit log holds its record (P13). */
  private CompletableFuture<Redemption> audited(
      Asker asker, @Nullable Token token, Redemption redemption, long startMs) {
    Refusal refusal = redemption.refusal().orElse(null);
    String[] fields = fields(asker, refusal == null ? "ok" : refusal.code(), redemption);
    if (refusal == Refusal.NOT_A_TOKEN || refusal == Refusal.UNKNOWN_TOKEN) {
      core.audit.noteStranger(asker.device().name(), "redeem", fields);
    } else if (refusal == Refusal.ALREADY_USED || (refusal != null && redemption.resend())) {
      // By token, so that a flood of wrong passwords at the device hides no replay.
      core.audit.noteStranger(redemption.tokenId(), "redeem", fields);
    } else if (refusal != null) {
      core.audit.note("redeem", fields);
    } else {
      CompletableFuture<?> kept = Stake.LOGIN.record(core, "redeem", fields);
      if (token != null && redemption.deposited()) {
        long id = StoreCommand.Redeem.depositId(token.hash());
        kept = core.depositorOf(token.shard()).settleAfter(id, kept);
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
                      "redeem", fields(asker, Refused.reasonOf(failure).code(), redemption));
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
        core.loggable(asker.user()),
        "protocol",
        asker.protocol(),
        "attempt",
        attempt);
  }

  private String[] fields(Asker asker, String outcome, Redemption redemption) {
    return asker.auditFields(
        "outcome",
        outcome,
        core.loggable(asker.user()),
        "protocol",
        asker.protocol(),
        "token",
        redemption.tokenId(),
        "resend",
        redemption.resend() ? "true" : "");
  }

  private static Digest sameness(String device, Asker asker, byte[] rest) {
    return Digest.of(
        SAMENESS.encode(
            new Sameness(
                device,
                Names.fold(asker.user()),
                asker.port(),
                asker.remoteAddress(),
                asker.line().isOverRadius(),
                rest)));
  }

  private record Sameness(
      String device,
      String user,
      String port,
      String remoteAddress,
      boolean overRadius,
      byte[] rest) {}

  private static final Codec<Sameness> SAMENESS = Codec.of(Sameness.class);
}
