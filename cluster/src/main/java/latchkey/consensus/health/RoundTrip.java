package latchkey.consensus.health;

/** How long one peer takes to answer. */
final class RoundTrip {
  private long lastMs;
  private long secondLastMs;
  private long thirdLastMs;

  void took(long tookMs) {
    thirdLastMs = secondLastMs;
    secondLastMs = lastMs;
    lastMs = tookMs;
  }

  long lastMs() {
    return lastMs;
  }

  /** The median of the last three, so that one pause at either end moves nothing. */
  long usualMs() {
    return Math.clamp(
        lastMs, Math.min(secondLastMs, thirdLastMs), Math.max(secondLastMs, thirdLastMs));
  }
}
