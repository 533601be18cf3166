package latchkey.server.signin;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.Standing;
import latchkey.model.credentials.SignIn;
import latchkey.server.Core;
import latchkey.server.Stake;
import latchkey.store.witness.Extension;
import latchkey.store.witness.KeptExtension;
import latchkey.wire.Feature;

/** Takes each person's request for an {@link Extension} to the witness. Any thread may call it. */
public final class Extensions {
  /**
   * What became of one request.
   *
   * @param waits it needs a second person, and has extended nothing
   * @param people who has asked, or else the two who have extended
   * @param untilMs when the request lapses, or else when the extension ends
   */
  public record Answer(boolean waits, List<String> people, long untilMs) {
    public String word() {
      return waits ? "waiting" : "extended";
    }
  }

  private static final String EVENT = "extend";

  public final LongAdder waiting = new LongAdder();
  public final LongAdder extended = new LongAdder();

  private final Core core;
  private final Bearers bearers;

  Extensions(Core core, Bearers bearers) {
    this.core = core;
    this.bearers = bearers;
  }

  /** What is left of the extension, as far as this server knows. */
  public long leftMs() {
    return core.emergency.extendedForMs();
  }

  /** A retry with the same id extends nothing further. */
  public CompletableFuture<Answer> ask(
      String credential, String requestId, long forMs, String reason, String source) {
    if (forMs <= 0 || forMs > Extension.LONGEST_MS) {
      throw Refused.invalid(
          "An extension lasts up to %s. Two people can then extend again."
              .formatted(Settings.spellDuration(Extension.LONGEST_MS)));
    }
    if (reason.isBlank()) {
      throw Refused.invalid("An extension needs a reason.");
    }
    Optional<SignIn> by = SignIn.verifyEitherKind(credential, core.keyring);
    return core.audited(
        by,
        bearers.judgeEitherKind(credential).thenCompose(it -> atTheWitness(it, requestId, forMs)),
        _ -> Stake.CHANGE,
        EVENT,
        it ->
            List.of(
                "state", it.word(),
                "people", String.join(" ", it.people()),
                "until", Instant.ofEpochMilli(it.untilMs()).toString()),
        "sign_in",
        by.map(it -> it.subject().id()).orElse(""),
        "request_id",
        by.isPresent() ? requestId : "",
        "for",
        Settings.spellDuration(forMs),
        "reason",
        by.isPresent() ? reason : "",
        "source",
        source);
  }

  private CompletableFuture<Answer> atTheWitness(SignIn by, String requestId, long forMs) {
    Standing standing = core.lease.standing();
    if (!KeptExtension.mayExtend(by, core.knowledge())) {
      throw new Refused(
          Refusal.NOT_ADMIN, "Only an engineer with the admin right extend may do this.");
    }
    if (standing == Standing.CURRENT) {
      throw new Refused(Refusal.NOT_CUT, "This region is not cut off, and needs no extension.");
    }
    if (standing == Standing.UNSURE) {
      throw new Refused(Refusal.NO_LEASE);
    }
    if (!Feature.EMERGENCY_ACCESS.isOnAt(core.view().level())) {
      throw Refused.invalid("Emergency access needs feature level 7.");
    }
    core.requireRoom();
    var request = new Extension.Request(by, requestId, forMs, core.lease.timeMs());
    return Refused.ifUndecided(
            core.loop.call(() -> core.witness.extend(request)), Refusal.UNKNOWN_OUTCOME)
        .thenApply(extension -> answerTo(request, extension));
  }

  private Answer answerTo(Extension.Request request, Extension extension) {
    core.emergency.heardOf(extension);
    Answer answer =
        extension
            .waiting()
            .filter(it -> it.id().equals(request.id()))
            .map(
                it -> new Answer(true, List.of(it.by().principal()), it.atMs() + Extension.WAIT_MS))
            .orElse(new Answer(false, extension.by(), extension.untilMs()));
    (answer.waits() ? waiting : extended).increment();
    return answer;
  }
}
