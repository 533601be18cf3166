package latchkey.consensus.floor;

import latchkey.consensus.Position;
import latchkey.consensus.Promise;

/**
 * What a member tells a peer that is looking for its floor.
 *
 * @param promised the higher of the member's floor and its own term and log. A member that cannot
 *     show its disk to be current may have forgotten terms, and claims the whole of its stretch
 * @param actual the end of its log, with entries that it has sent but not yet synced: the asker may
 *     have acknowledged those, and that acknowledgement can still commit them
 * @param whole see {@link Standing#whole}
 * @param overriding an operator has overridden its floor, and the new era has not begun yet
 */
public record Answer(Promise promised, Position actual, boolean whole, boolean overriding) {}
