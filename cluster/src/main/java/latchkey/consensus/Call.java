package latchkey.consensus;

import latchkey.link.Identity;
import latchkey.link.Lane;
import latchkey.wire.Codec;
import latchkey.wire.Since;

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

  /**
   * Asks a follower to pass an encoded {@link Ask} or {@link Describe} on to its leader, and to
   * return the leader's reply as it is.
   */
  @Since(2)
  record Relay(byte[] call, Lane lane, long timeoutMs) implements Call {}

  /** What the follower then sends. Only a member of the same group is believed about the caller. */
  @Since(2)
  record Relayed(Identity caller, byte[] call) implements Call {}

  /**
   * Asks a peer to make an encoded call to a member of another group, in its own name. The reply
   * comes back as it is, or empty if there was none.
   */
  @Since(4)
  record Onward(String target, byte[] call, Lane lane, long timeoutMs) implements Call {}

  /** As {@link Describe}, as soon as the member leads, or after a moment if it does not. */
  @Since(5)
  record AwaitLead() implements Call {
    /** Less than the silence after which {@link Detours} look for another way. */
    static final long PATIENCE_MS = 250;
  }
}
