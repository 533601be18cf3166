package latchkey.lab.wan;

/** The traffic from one region to another. */
public record Direction(String from, String to) {}
