package latchkey.drill.history;

import latchkey.wire.Since;

/**
 * How late one load thread ran its timers: the maximum from time zero, and the rest after the
 * warm-up. Waits include this, so a figure near theirs means that the load generator was the
 * bottleneck.
 *
 * @param clockStepUs how far the machine's wall clock had moved from the history's by the end
 */
public record Lateness(long timers, int p50Us, int p99Us, int maxUs, @Since(2) long clockStepUs)
    implements Entry {}
