package latchkey.api;

/**
 * A cluster's feature level. An upgrade is due while the two differ.
 *
 * @param supported the newest that the server which answers supports
 */
public record LevelReply(int committed, int supported) {}
