package latchkey.store;

import java.util.List;
import latchkey.model.Growth;
import latchkey.store.logins.Entry;
import latchkey.store.shells.Cargo;
import latchkey.wire.Since;

/**
 * One page of what moves in a step of a growth.
 *
 * @param leftAtMs the sender's time when the devices left
 * @param newestMint the sender's then, since tokens and lines go on with the numbers that they have
 */
record Parcel(
    Growth.Step step,
    int number,
    int count,
    long leftAtMs,
    long newestMint,
    Cargo.Terms terms,
    List<Tokens.Unspent> tokens,
    Cargo cargo,
    @Since(5) List<Entry> entries) {
  boolean isLast() {
    return number == count - 1;
  }
}
