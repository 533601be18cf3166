package latchkey.model.credentials;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.HexFormat;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32;
import latchkey.model.Digest;
import latchkey.model.Names;
import latchkey.model.layout.Layout;

/**
 * The 25 characters that are typed as a password: a letter for the region, one character for the
 * shard, twenty random ones (100 bits) and three of checksum. Case does not matter. An emergency's
 * token has other letters for the regions, and a {@link ServicePassword} one of its own.
 */
public final class Token {
  public static final int LENGTH = 25;
  public static final int MAX_SHARDS = 32;

  /** Without i, l, o and u, which people misread. */
  public static final String ALPHABET = "abcdefghjkmnpqrstvwxyz0123456789";

  private static final int BODY_LENGTH = 22;

  /** What an emergency adds to the first letter. */
  private static final int EMERGENCY = 4;

  private static final int SERVICE = 8;

  private final String text;

  private Token(String text) {
    this.text = text;
  }

  public static Token generate(Layout.Shard shard, RandomGenerator random) {
    return generate(shard, false, random);
  }

  public static Token generate(Layout.Shard shard, boolean emergency, RandomGenerator random) {
    return generate(shard.region() | (emergency ? EMERGENCY : 0), shard.number(), random);
  }

  static Token forAService(RandomGenerator random) {
    return generate(SERVICE, 0, random);
  }

  private static Token generate(int first, int second, RandomGenerator random) {
    var bytes = new byte[BODY_LENGTH];
    random.nextBytes(bytes);
    bytes[0] = (byte) first;
    bytes[1] = (byte) second;
    var body = new StringBuilder(LENGTH);
    for (byte value : bytes) {
      body.append(ALPHABET.charAt(value & 31));
    }
    String text = withChecksum(body.toString());
    return isHexadecimal(text) ? generate(first, second, random) : new Token(text);
  }

  /**
   * Whether this is a token that could have been minted. None is all hexadecimal digits, so that a
   * part of an id or a hash is never taken for one.
   */
  public static boolean mayBeMinted(String text) {
    return parse(text).isPresent() && !isHexadecimal(text);
  }

  private static boolean isHexadecimal(String text) {
    return text.chars().allMatch(HexFormat::isHexDigit);
  }

  /** Empty for text that can never be a token. */
  public static Optional<Token> parse(String typed) {
    if (typed.length() != LENGTH) {
      return Optional.empty();
    }
    String text = Names.fold(typed);
    boolean valid =
        text.chars().allMatch(c -> ALPHABET.indexOf(c) >= 0)
            && (regionIn(text) < Layout.REGIONS || text.charAt(0) == ALPHABET.charAt(SERVICE))
            && text.equals(withChecksum(text.substring(0, BODY_LENGTH)));
    return valid ? Optional.of(new Token(text)) : Optional.empty();
  }

  /** The secret itself. */
  public String text() {
    return text;
  }

  /** The only shard that can hold this token. */
  public Layout.Shard shard() {
    return new Layout.Shard(regionIn(text), ALPHABET.indexOf(text.charAt(1)));
  }

  /** So a server knows it before any shard has answered. The hash covers it. */
  public boolean isForAnEmergency() {
    return (ALPHABET.indexOf(text.charAt(0)) & EMERGENCY) != 0;
  }

  /** Then it is no token, and no shard has it. */
  public boolean isAServices() {
    return text.charAt(0) == ALPHABET.charAt(SERVICE);
  }

  private static int regionIn(String text) {
    return ALPHABET.indexOf(text.charAt(0)) & ~EMERGENCY;
  }

  public Digest hash() {
    return Digest.of(text);
  }

  @Override
  public String toString() {
    return "Token";
  }

  private static String withChecksum(String body) {
    var crc = new CRC32();
    crc.update(body.getBytes(US_ASCII));
    int sum = (int) crc.getValue();
    return body
        + ALPHABET.charAt(sum & 31)
        + ALPHABET.charAt(sum >> 5 & 31)
        + ALPHABET.charAt(sum >> 10 & 31);
  }
}
