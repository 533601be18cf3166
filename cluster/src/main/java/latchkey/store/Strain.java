package latchkey.store;

/**
 * What a process tells its witness of its load.
 *
 * @param backlogMs how long its work waits, as {@link latchkey.runtime.Backlog} measures it
 * @param permits how many commands a server has permitted since it started
 */
public record Strain(long backlogMs, long permits) {}
