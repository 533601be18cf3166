package latchkey.consensus;

/**
 * A way to a group's leader.
 *
 * @param member the leader itself, or if {@code relayed} a follower that passes calls on to it
 */
record Route(String member, boolean relayed) {}
