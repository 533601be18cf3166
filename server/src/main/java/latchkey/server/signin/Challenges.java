package latchkey.server.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import latchkey.model.credentials.Keyring;
import latchkey.runtime.Loop;

/**
 * The challenges of one run of one server. Each is signed with a key that only this run has, so it
 * needs no memory until somebody has answered it, and no flood can push one out. Use it on the
 * loop.
 */
final class Challenges {
  static final long LIFETIME_MS = 60_000;

  private final Loop loop;
  private final RandomGenerator random;
  private final Keyring own;

  /** When each expires. */
  private final Map<String, Long> taken = new HashMap<>();

  Challenges(Loop loop, RandomGenerator random) {
    this.loop = loop;
    this.random = random;
    own = Keyring.generate(random);
  }

  String draw(String user) {
    byte[] name = user.getBytes(UTF_8);
    var payload = ByteBuffer.allocate(3 * Long.BYTES + name.length);
    payload.putLong(loop.monotonicMs()).putLong(loop.wallMs()).putLong(random.nextLong()).put(name);
    return own.sign(Keyring.Purpose.SIGN_IN, payload.array());
  }

  /** Whether it was drawn here for this user, within the last minute, and has not been taken. */
  boolean isFresh(String challenge, String user) {
    ByteBuffer payload =
        own.verify(Keyring.Purpose.SIGN_IN, challenge).map(ByteBuffer::wrap).orElse(null);
    // A suspended machine's monotonic clock stands still.
    return payload != null
        && loop.monotonicMs() - payload.getLong() < LIFETIME_MS
        && loop.wallMs() - payload.getLong() < LIFETIME_MS
        && payload.position(3 * Long.BYTES).equals(ByteBuffer.wrap(user.getBytes(UTF_8)))
        && !taken.containsKey(challenge);
  }

  /** True at most once for each. */
  boolean take(String challenge, String user) {
    if (!isFresh(challenge, user)) {
      return false;
    }
    long nowMs = loop.monotonicMs();
    taken.values().removeIf(endMs -> endMs <= nowMs);
    taken.put(challenge, nowMs + LIFETIME_MS);
    return true;
  }
}
