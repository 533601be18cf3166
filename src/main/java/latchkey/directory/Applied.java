package latchkey.directory;

import latchkey.wire.Since;

/** How far one directory member has applied the feed, and the chain of its view there. */
public record Applied(long index, @Since(2) long chain) {}
