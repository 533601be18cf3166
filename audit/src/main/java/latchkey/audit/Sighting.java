package latchkey.audit;

import java.util.List;

/**
 * One member's part of a search.
 *
 * @param spare the other members that it knows to hold nothing which the rest lack
 * @param young as in {@link Doubt}
 */
record Sighting(Found found, List<String> spare, boolean young) {}
