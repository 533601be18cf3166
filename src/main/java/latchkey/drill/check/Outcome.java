package latchkey.drill.check;

import java.util.List;

/**
 * All that the checker learned from a history.
 *
 * @param reconciling for each region, when it was taking in a mark flood
 */
public record Outcome(
    Findings findings, TimeToDeny timeToDeny, long restartToAnswerMaxUs, List<Spans> reconciling) {}
