package latchkey.store.shells;

import java.util.Optional;
import latchkey.model.Place;
import latchkey.model.Prefix;
import latchkey.wire.Since;

/**
 * One page of what a former record of a device remembered.
 *
 * @param boxes no shell in it is on another of the heir's boxes
 */
public record Inherited(Place from, Bequest page, @Since(3) Optional<Prefix> boxes) {}
