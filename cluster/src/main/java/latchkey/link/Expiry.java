package latchkey.link;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * When a certificate ends.
 *
 * @param use "link", "API" or "authority"
 */
public record Expiry(String use, long atMs) {
  private static final long NOTICE_MS = Duration.ofDays(21).toMillis();

  /** The first among these, of which there must be one. */
  public static Expiry of(String use, List<X509Certificate> certificates) {
    return new Expiry(
        use,
        certificates.stream()
            .mapToLong(it -> it.getNotAfter().toInstant().toEpochMilli())
            .min()
            .orElseThrow());
  }

  Expiry orSooner(Expiry other) {
    return other.atMs < atMs ? other : this;
  }

  /** In words for an operator, once it is near. */
  public Optional<String> warning(long nowMs) {
    if (atMs - nowMs > NOTICE_MS) {
      return Optional.empty();
    }
    String verb = atMs < nowMs ? "expired" : "expires";
    return Optional.of("its " + use + " certificate " + verb + " at " + Instant.ofEpochMilli(atMs));
  }
}
