package latchkey.audit.proof;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import latchkey.link.CertifiedKey;

/**
 * What a process signs its checkpoints with, and what they say of its cluster.
 *
 * @param key asked each time, since it may be renewed
 * @param threads where the signing is done, which takes about a millisecond
 */
public record Signer(
    Supplier<CertifiedKey> key, IntSupplier level, Optional<Duration> retention, Executor threads) {
  long retentionMs() {
    return retention.map(Duration::toMillis).orElse(0L);
  }
}
