package latchkey.drill.history;

import java.util.List;

/**
 * One sign-in request with the right password, code or key. A replay is another entry with the same
 * principal and step.
 *
 * @param step the time step of an engineer's code, or 0 for a job
 * @param replay whether the drill sent these digits in another request as well, first or at once
 * @param calls every try in order, all with one request id
 */
public record SignIn(int principal, long step, boolean replay, List<Call> calls) implements Entry {}
