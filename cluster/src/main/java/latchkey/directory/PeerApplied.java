package latchkey.directory;

/** What one directory member said to another, which asked it for a witness. */
public record PeerApplied(String member, Applied applied) {}
