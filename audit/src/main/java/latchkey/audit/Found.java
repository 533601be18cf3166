package latchkey.audit;

import java.util.Optional;

/**
 * One page of a search's results.
 *
 * @param lines the records in order, each with its newline
 * @param through if the search has not ended, the place up to which it has found everything
 */
public record Found(String lines, Optional<Place> through) {}
