package latchkey.model;

/**
 * What a group's state machine gives for a command that it accepts. Each is a record that a reply
 * can carry.
 */
public interface Decision {}
