package latchkey.audit;

/**
 * How a store member's copies stand.
 *
 * @param owed the records, older than a second or two, that it holds and no other member does
 * @param refilling whether, since its start, it has yet to see its region's older records on two
 *     members each, or waits for a server whose last records a member may have lost
 */
public record Holding(Health.Room room, long owed, boolean refilling) {}
