package latchkey.feed;

/** The reply to a follower that said what it wants. */
public record Fetched(Page page) {}
