package latchkey.server.audit;

import java.util.function.Supplier;

/**
 * One record on its way to disk.
 *
 * @param json what {@link Drafts} makes of it
 * @param bytes roughly the memory that it holds
 */
record Entry(long wallMs, String event, Supplier<String> json, long bytes, boolean vital) {}
