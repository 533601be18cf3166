package latchkey.store.witness;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import latchkey.feed.Knowledge;
import latchkey.model.Digest;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.Emergency;
import latchkey.model.credentials.SignIn;
import latchkey.model.policy.Need;
import latchkey.store.witness.Extension.Request;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Extension} in a witness's state. It is kept under the region's last confirmation, so
 * the next one ends it, as does a loss of state or a divergence.
 */
public final class KeptExtension {
  /** {@code used} has the newest requests that have extended, so that no retry does so again. */
  @Since(7)
  record OfOneCut(long confirmedAtMs, Extension extension, List<Digest> used) {}

  private static final Codec<OfOneCut> CODEC = Codec.of(OfOneCut.class);
  private static final int MOST_USED = 256;

  /** A request that took longer to get here has been given up. */
  private static final long LATEST_MS = 10_000;

  private Optional<OfOneCut> kept = Optional.empty();

  public Extension after(long confirmedAtMs) {
    return cutAfter(confirmedAtMs).extension();
  }

  /** Two people's requests extend for the shorter of their times, and never shorten. */
  public Extension take(Request request, long confirmedAtMs, Knowledge known, long nowMs) {
    OfOneCut cut = cutAfter(confirmedAtMs);
    Extension old = cut.extension();
    if (cut.used().contains(idOf(request))
        || old.waiting().filter(it -> idOf(it).equals(idOf(request))).isPresent()) {
      return old;
    }
    check(request, confirmedAtMs, known, nowMs);
    Request first =
        old.waiting()
            .filter(it -> nowMs - it.atMs() < Extension.WAIT_MS)
            .filter(it -> !it.by().principal().equals(request.by().principal()))
            .filter(it -> against(it.by(), known, it.atMs()) == null)
            .orElse(null);
    if (first == null) {
      var waiting = new Extension(old.grantedAtMs(), old.untilMs(), old.by(), Optional.of(request));
      return keep(new OfOneCut(confirmedAtMs, waiting, cut.used()));
    }
    var extended =
        new Extension(
            nowMs,
            Math.max(old.untilMs(), nowMs + Math.min(first.forMs(), request.forMs())),
            List.of(first.by().principal(), request.by().principal()),
            Optional.empty());
    Stream<Digest> used = Stream.concat(Stream.of(idOf(first), idOf(request)), cut.used().stream());
    return keep(new OfOneCut(confirmedAtMs, extended, used.limit(MOST_USED).toList()));
  }

  public FrozenPart freeze() {
    return FrozenPart.of(CODEC, kept.stream().toList()).onlyWith(Feature.EMERGENCY_ACCESS);
  }

  public void restore(DataInputStream in, int level) throws IOException {
    kept =
        Feature.EMERGENCY_ACCESS.isOnAt(level)
            ? CODEC.readAll(in).stream().findFirst()
            : Optional.empty();
  }

  private static void check(Request request, long confirmedAtMs, Knowledge known, long nowMs) {
    if (confirmedAtMs <= 0) {
      throw new Refused(
          Refusal.CONFLICT,
          "This region's store has lost its state or has diverged, so it may lack revocations. Nothing can extend it.");
    }
    Emergency emergency = request.by().emergency();
    if (confirmedAtMs >= (emergency == null ? request.atMs() : emergency.atMs())) {
      throw new Refused(Refusal.NOT_CUT);
    }
    if (nowMs - request.atMs() > LATEST_MS) {
      throw new Refused(Refusal.CONFLICT, "The request was held up on its way. Run it again.");
    }
    Refusal refusal = against(request.by(), known, nowMs);
    if (refusal != null) {
      throw new Refused(refusal);
    }
  }

  private static @Nullable Refusal against(SignIn by, Knowledge known, long timeMs) {
    Refusal refusal = known.againstUse(by, timeMs);
    return refusal != null || mayExtend(by, known) ? refusal : Refusal.NOT_ADMIN;
  }

  /** A job is no person, even if it is an admin. */
  public static boolean mayExtend(SignIn by, Knowledge known) {
    return by.keyId() == null && known.authorityOf(by).meets(Need.EXTEND);
  }

  private OfOneCut cutAfter(long confirmedAtMs) {
    return kept.filter(it -> it.confirmedAtMs() == confirmedAtMs)
        .orElseGet(() -> new OfOneCut(confirmedAtMs, Extension.NONE, List.of()));
  }

  private Extension keep(OfOneCut cut) {
    kept = Optional.of(cut);
    return cut.extension();
  }

  private static Digest idOf(Request request) {
    return Digest.of(request.by().principal() + ' ' + request.id());
  }
}
