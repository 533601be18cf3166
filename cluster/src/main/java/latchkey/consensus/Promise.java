package latchkey.consensus;

/** The most that a member may have told its peers: its term, and how far its log went. */
public record Promise(long term, Position position) {}
