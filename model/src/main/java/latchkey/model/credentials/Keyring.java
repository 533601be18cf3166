package latchkey.model.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import latchkey.model.Digest;
import latchkey.model.Refused;
import latchkey.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's secret keys. The first one seals and signs, and any of them opens and verifies,
 * which is how they rotate. Safe to share between threads.
 */
public final class Keyring {
  /** Each purpose has keys of its own, so nothing made for one passes for another. */
  public enum Purpose {
    DEVICE_SECRET,
    CODE_SECRET,
    SIGN_IN,
    INVITATION,
    SNAPSHOT,
    BACKUP,
    SSO_ATTEMPT,
    SSO_PROOF
  }

  /** A quicker way to the same bytes of AES-256-GCM. A box is a nonce, a ciphertext and a tag. */
  public interface Opener {
    /**
     * @param box from {@code start} to its end
     * @return null if the box is not genuine, or if it cannot run here
     */
    byte @Nullable [] open(byte[] key, byte[] context, byte[] box, int start);
  }

  /** The same for sealing. */
  public interface Sealer {
    /**
     * @param box has the nonce at {@code start}, and is filled from there to its end
     * @return false if it cannot run here
     */
    boolean seal(byte[] key, byte[] context, byte[] plain, byte[] box, int start);
  }

  /** Setting up a keyed hash costs more than signing a credential, so each thread keeps one. */
  private record Keys(SecretKeySpec cipher, SecretKeySpec macKey, ThreadLocal<Mac> mac) {
    Keys(SecretKeySpec cipher, SecretKeySpec mac) {
      this(cipher, mac, ThreadLocal.withInitial(() -> keyed(mac)));
    }
  }

  private static final byte FORMAT_VERSION = 1;
  private static final String SIGNED_PREFIX = "lk" + FORMAT_VERSION + ".";
  private static final String HMAC = "HmacSHA256";
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int HEADER_BYTES = 1 + NONCE_BYTES;

  private final List<byte[]> roots;
  private final Opener opener;
  private final Sealer sealer;
  private final @Nullable RandomGenerator nonces;
  private final Map<Purpose, List<Keys>> derived = new EnumMap<>(Purpose.class);

  private Keyring(List<byte[]> roots) {
    this(roots, (_, _, _, _) -> null, (_, _, _, _, _) -> false, null);
  }

  private Keyring(
      List<byte[]> roots, Opener opener, Sealer sealer, @Nullable RandomGenerator nonces) {
    this.nonces = nonces;
    this.roots = roots;
    this.opener = opener;
    this.sealer = sealer;
    for (Purpose purpose : Purpose.values()) {
      derived.put(
          purpose,
          roots.stream()
              .map(root -> new Keys(derive(root, purpose, "AES"), derive(root, purpose, HMAC)))
              .toList());
    }
  }

  public static Keyring generate(RandomGenerator random) {
    var root = new byte[KEY_BYTES];
    random.nextBytes(root);
    return new Keyring(List.of(root));
  }

  /** Reads one key a line, each written {@code v1:} and 64 hexadecimal digits. */
  public static Keyring parse(String text) {
    List<String> lines = text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
    if (lines.isEmpty() || !lines.stream().allMatch(line -> line.matches("v1:[0-9a-f]{64}"))) {
      throw Refused.invalid("A keyring has one key a line: v1: and 64 hexadecimal digits.");
    }
    return new Keyring(
        lines.stream().map(line -> HexFormat.of().parseHex(line.substring(3))).toList());
  }

  /** The same keys. The JDK still does whatever these two do not. */
  public Keyring with(Opener quickOpener, Sealer quickSealer) {
    return new Keyring(roots, quickOpener, quickSealer, nonces);
  }

  /** The same keys. No other process may ever draw the same bytes as this generator. */
  public Keyring drawingNoncesFrom(RandomGenerator secure) {
    return new Keyring(roots, opener, sealer, secure);
  }

  /** The text that {@link #parse} reads. It is the secret itself. */
  public String format() {
    return roots.stream()
        .map(root -> "v1:" + HexFormat.of().formatHex(root) + "\n")
        .collect(Collectors.joining());
  }

  /** A number for each key, which tells nothing of it. The first is of the one that seals. */
  public long[] ids() {
    return roots.stream()
        .map(root -> mac(new SecretKeySpec(root, HMAC), "KEY_ID".getBytes(UTF_8)))
        .mapToLong(hash -> ByteBuffer.wrap(hash).getLong())
        .toArray();
  }

  public Bytes seal(Purpose purpose, byte[] plain) {
    return seal(purpose, "", plain);
  }

  /**
   * Encrypts with AES-GCM, bound to the context. The nonce is a keyed hash of the input, so equal
   * secrets seal equally and applying an unchanged file changes nothing.
   */
  public Bytes seal(Purpose purpose, String context, byte[] plain) {
    return seal(purpose, context, plain, plain);
  }

  /**
   * The same with a drawn nonce, if this keyring draws them. A large text costs more to hash than
   * to seal.
   */
  public Bytes sealAfresh(Purpose purpose, String context, byte[] plain) {
    if (nonces == null) {
      return seal(purpose, context, plain);
    }
    var drawn = new byte[KEY_BYTES];
    nonces.nextBytes(drawn);
    return seal(purpose, context, plain, drawn);
  }

  private Bytes seal(Purpose purpose, String context, byte[] plain, byte[] nonceSource) {
    Keys keys = keys(purpose).getFirst();
    var sealed = new byte[HEADER_BYTES + plain.length + TAG_BYTES];
    sealed[0] = FORMAT_VERSION;
    byte[] bound = context.getBytes(UTF_8);
    byte[] nonce = hash(keys.mac().get(), Digest.sha256(bound), nonceSource);
    System.arraycopy(nonce, 0, sealed, 1, NONCE_BYTES);
    if (sealer.seal(keys.cipher().getEncoded(), bound, plain, sealed, 1)) {
      return new Bytes(sealed);
    }
    try {
      cipher(Cipher.ENCRYPT_MODE, keys, context, sealed)
          .doFinal(plain, 0, plain.length, sealed, HEADER_BYTES);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has AES-GCM", e);
    }
    return new Bytes(sealed);
  }

  /** In bytes. Sealing does not hide it. */
  public static int plainLength(Bytes sealed) {
    return sealed.array().length - HEADER_BYTES - TAG_BYTES;
  }

  public Optional<byte[]> open(Purpose purpose, Bytes sealed) {
    return open(purpose, "", sealed);
  }

  /** Empty unless one of these keys sealed exactly these bytes for this purpose and context. */
  public Optional<byte[]> open(Purpose purpose, String context, Bytes sealed) {
    byte[] bytes = sealed.array();
    if (bytes.length < HEADER_BYTES + TAG_BYTES || bytes[0] != FORMAT_VERSION) {
      return Optional.empty();
    }
    for (Keys keys : keys(purpose)) {
      byte[] plain = opener.open(keys.cipher().getEncoded(), context.getBytes(UTF_8), bytes, 1);
      if (plain != null) {
        return Optional.of(plain);
      }
    }
    for (Keys keys : keys(purpose)) {
      try {
        return Optional.of(
            cipher(Cipher.DECRYPT_MODE, keys, context, bytes)
                .doFinal(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES));
      } catch (AEADBadTagException _) {
        // Another key may have sealed it.
      } catch (GeneralSecurityException e) {
        throw new AssertionError("every JDK has AES-GCM", e);
      }
    }
    return Optional.empty();
  }

  /** The payload and its signature, as text that fits an HTTP header. */
  public String sign(Purpose purpose, byte[] payload) {
    return signed(keys(purpose).getFirst(), payload);
  }

  /** The payload, if one of these keys signed exactly this text for this purpose. */
  public Optional<byte[]> verify(Purpose purpose, String text) {
    return unverified(text).filter(payload -> hasSigned(purpose, payload, text));
  }

  /** The payload that a signed text claims to have. Anyone may have made it up. */
  static Optional<byte[]> unverified(String text) {
    int lastDot = text.lastIndexOf('.');
    if (!text.startsWith(SIGNED_PREFIX) || lastDot < SIGNED_PREFIX.length()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          Base64.getUrlDecoder().decode(text.substring(SIGNED_PREFIX.length(), lastDot)));
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }

  private boolean hasSigned(Purpose purpose, byte[] payload, String text) {
    for (Keys keys : keys(purpose)) {
      if (MessageDigest.isEqual(signed(keys, payload).getBytes(UTF_8), text.getBytes(UTF_8))) {
        return true;
      }
    }
    return false;
  }

  private static String signed(Keys keys, byte[] payload) {
    var base64 = Base64.getUrlEncoder().withoutPadding();
    return SIGNED_PREFIX
        + base64.encodeToString(payload)
        + '.'
        + base64.encodeToString(hash(keys.mac().get(), payload));
  }

  private List<Keys> keys(Purpose purpose) {
    return requireNonNull(derived.get(purpose));
  }

  private static Cipher cipher(int mode, Keys keys, String context, byte[] header)
      throws GeneralSecurityException {
    var cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, keys.cipher(), new GCMParameterSpec(8 * TAG_BYTES, header, 1, NONCE_BYTES));
    cipher.updateAAD(context.getBytes(UTF_8));
    return cipher;
  }

  private static SecretKeySpec derive(byte[] root, Purpose purpose, String algorithm) {
    byte[] label = (purpose.name() + ' ' + algorithm).getBytes(UTF_8);
    return new SecretKeySpec(mac(new SecretKeySpec(root, HMAC), label), algorithm);
  }

  /** The keyed hash of the parts, by the algorithm that the key names. */
  static byte[] mac(SecretKeySpec key, byte[]... parts) {
    return hash(keyed(key), parts);
  }

  private static byte[] hash(Mac mac, byte[]... parts) {
    for (byte[] part : parts) {
      mac.update(part);
    }
    return mac.doFinal();
  }

  private static Mac keyed(SecretKeySpec key) {
    try {
      var mac = Mac.getInstance(key.getAlgorithm());
      mac.init(key);
      return mac;
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has " + key.getAlgorithm(), e);
    }
  }
}
