package latchkey.audit;

import java.util.List;

/**
 * What a server tells each member as it polls them.
 *
 * @param records those of its own that it has not seen on two members
 * @param neighbours the members on its own machine, to which it sends none
 */
record Unshared(Ranges records, List<String> neighbours) {}
