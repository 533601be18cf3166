package latchkey.audit;

/** How far a member has come with a segment that it does not have whole. */
public record Tail(String segment, long length) {}
