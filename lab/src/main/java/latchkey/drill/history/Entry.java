package latchkey.drill.history;

/**
 * One finished piece of a history. Entries come in no particular order.
 *
 * <p>Every time is in microseconds since the run's common start, so the entries of several load
 * processes compare directly. Preparation has negative times. Principals, devices, servers and
 * commands are positions in the lists of {@link Run}.
 */
public sealed interface Entry
    permits Session, SignIn, Change, FaultSpan, Usage, Lateness, Search, ShutOut, Night, Rotation {}
