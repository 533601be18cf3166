package latchkey.drill.check;

import java.util.List;
import java.util.Set;

/**
 * All that the checker learned from a history.
 *
 * @param reconciling for each region, when it was taking in a mark flood
 * @param due the promises that the run's faults should have tested
 */
public record Outcome(
    Findings findings,
    TimeToDeny timeToDeny,
    long restartToAnswerMaxUs,
    List<Spans> reconciling,
    Set<Check> due) {}
