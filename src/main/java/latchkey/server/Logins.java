package latchkey.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.Done;
import latchkey.model.Digest;
import latchkey.model.Line;
import latchkey.model.Names;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Token;
import latchkey.runtime.Loop;
import latchkey.store.Redemption;
import latchkey.store.StoreClient;
import latchkey.store.StoreCommand;
import latchkey.wire.Codec;
import org.jspecify.annotations.Nullable;

/** Opens and closes logins for devices. The home shard decides; any thread may call this. */
public final class Logins {
  /**
   * A stop that is lost can leave a line barred for hours, so it outlasts the device's patience.
   */
  private static final long STOP_TIMEOUT_MS = 30_000;

  private final Core core;
  private final LineCache cache;

  Logins(Core core, LineCache cache) {
    this.core = core;
    this.cache = cache;
  }

  /**
   * Redeems a token, within 2 s. A result is final, and the same for each copy of the request. A
   * failure means that nothing is known: answer ERROR or stay silent, since it may have been spent.
   *
   * @param protocolId the TACACS+ session id, or the RADIUS identifier and authenticator
   */
  public CompletableFuture<Redemption> redeem(Asker asker, String password, byte[] protocolId) {
    Token token = Token.parse(password).orElse(null);
    StoreClient shard = token == null ? null : core.shards.get(token.shard());
    CompletableFuture<Redemption> result;
    if (token == null || shard == null) {
      result = completedFuture(Redemption.refused(Refusal.NOT_A_TOKEN, ""));
    } else {
      Digest hash = token.hash();
      Digest request = sameness(asker, protocolId);
      result = core.loop.call(() -> redeem(shard, hash, request, asker.line()));
    }
    return result.whenComplete((redemption, failure) -> audit(asker, redemption, failure));
  }

  /** Ties a shell to its login, so that its stop record ends no other. */
  public void shellStarted(Asker asker, String task) {
    Line line = asker.line();
    if (line.hasTaskIds() && !task.isEmpty()) {
      core.loop.execute(
          () -> tell(asker, new StoreCommand.Start(line, task), Core.DEVICE_PATIENCE_MS));
    }
  }

  /**
   * Counts a shell's stop record toward closing its line. Fails unless the shard has it within 2 s.
   *
   * @param record the record's own fields: alike in each copy of it, and unlike any other shell's
   * @param elapsedMs how long the shell ran, if the device says
   */
  public CompletableFuture<Done> shellStopped(
      Asker asker, String task, List<String> record, OptionalLong elapsedMs) {
    Line line = asker.line();
    Digest identity = sameness(asker, String.join("\0", record).getBytes(UTF_8));
    var stop =
        new StoreCommand.End(
            new StoreCommand.Stop(line, task, identity, elapsedMs.orElse(0)),
            elapsedMs.isPresent());
    return core.loop.call(
        () -> {
          var result =
              tell(asker, stop, STOP_TIMEOUT_MS).whenComplete((_, _) -> cache.forget(line)).copy();
          Loop.Timer timer =
              core.loop.schedule(
                  Core.DEVICE_PATIENCE_MS,
                  () -> result.completeExceptionally(new Refused(Refusal.NO_STORE)));
          return result.whenComplete((_, _) -> timer.cancel());
        });
  }

  private CompletableFuture<Redemption> redeem(
      StoreClient shard, Digest hash, Digest request, Line line) {
    long startMs = core.loop.monotonicMs();
    long lifetimeMs = core.settings.loginLifetime().toMillis();
    // Even with no lease the shard is asked, since a receipt may hold the answer.
    return core.lease
        .await(Core.HOLD_MS)
        .thenCompose(
            standing -> {
              var redeem = new StoreCommand.Redeem(hash, request, line, standing, lifetimeMs);
              long leftMs = startMs + Core.DEVICE_PATIENCE_MS - core.loop.monotonicMs();
              return shard.decide(core.mirror.index(), () -> redeem, Redemption.class, leftMs);
            })
        .thenApply(
            redemption -> {
              redemption.line().ifPresent(summary -> cache.put(line, summary, startMs));
              return redemption;
            });
  }

  /** These depend on no mark, so they carry no index to wait for. */
  private CompletableFuture<Done> tell(
      Asker asker, StoreCommand.FromServer command, long timeoutMs) {
    return core.homeOf(asker.device()).decide(0, () -> command, Done.class, timeoutMs);
  }

  private void audit(Asker asker, @Nullable Redemption redemption, @Nullable Throwable failure) {
    Refusal refusal =
        redemption != null
            ? redemption.refusal().orElse(null)
            : Refused.reasonOf(requireNonNull(failure));
    core.audit.record(
        "redeem",
        asker.auditFields(
            "outcome",
            refusal == null ? "ok" : refusal.code(),
            core.loggable(asker.user()),
            "protocol",
            asker.protocol(),
            "token",
            redemption == null ? "" : redemption.tokenId(),
            "resend",
            redemption != null && redemption.resend() ? "true" : ""));
  }

  private static Digest sameness(Asker asker, byte[] rest) {
    return Digest.of(
        SAMENESS.encode(
            new Sameness(
                asker.device().name(),
                Names.fold(asker.user()),
                asker.port(),
                asker.remoteAddress(),
                asker.overRadius(),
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
