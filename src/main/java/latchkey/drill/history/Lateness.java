package latchkey.drill.history;

/**
 * How late one load thread ran its timers: the maximum from time zero, and the rest after the
 * warm-up. Waits include this, so a figure near theirs means that the load generator was the
 * bottleneck.
 */
public record Lateness(long timers, int p50Us, int p99Us, int maxUs) implements Entry {}
