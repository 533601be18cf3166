package latchkey.store;

import java.util.Optional;
import latchkey.model.Refusal;

/**
 * Whether commands may run on a line.
 *
 * @param refusal empty if they may
 * @param markIndex the marks up to this index were taken into account
 * @param liveForMs until its last login expires
 */
public record LineSummary(Optional<Refusal> refusal, long markIndex, long liveForMs) {}
