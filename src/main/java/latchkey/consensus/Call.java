package latchkey.consensus;

import latchkey.wire.Codec;

/**
 * What any member can be asked. What it holds, and the reply, are encoded at the level that it
 * states.
 */
sealed interface Call {
  Codec<Call> CODEC = Codec.labelled(Call.class);

  record ReadClock() implements Call {}

  record Describe() implements Call {}

  /** An encoded request of the directory's, or of the store's. */
  record Ask(byte[] request) implements Call {}
}
