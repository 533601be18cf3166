package latchkey.model.credentials;

import java.math.BigInteger;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPublicKeySpec;
import java.security.spec.RSAPublicKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import latchkey.model.Digest;
import latchkey.model.Refused;
import latchkey.wire.Bytes;
import latchkey.wire.MalformedException;

/**
 * An OpenSSH public key.
 *
 * @param blob what a line of {@code authorized_keys} has in Base64
 */
public record SshKey(Bytes blob, String comment) {
  /** The kinds that are taken. Those that begin with {@code sk-} are held by a hardware key. */
  enum Type {
    ED25519("ssh-ed25519", 0),
    P256("ecdsa-sha2-nistp256", 256),
    P384("ecdsa-sha2-nistp384", 384),
    P521("ecdsa-sha2-nistp521", 521),
    RSA("ssh-rsa", 0),
    HARDWARE_ED25519("sk-ssh-ed25519@openssh.com", 0),
    HARDWARE_P256("sk-ecdsa-sha2-nistp256@openssh.com", 256);

    final String label;

    /** The size of its NIST curve, or 0. */
    final int curveBits;

    Type(String label, int curveBits) {
      this.label = label;
      this.curveBits = curveBits;
    }

    static Optional<Type> labelled(String label) {
      return Stream.of(values()).filter(it -> it.label.equals(label)).findFirst();
    }

    boolean isHardware() {
      return label.startsWith("sk-");
    }
  }

  /** {@code application} is what a hardware key was made for, and is empty for any other. */
  record Parts(Type type, PublicKey key, Bytes application) {}

  private static final int MAX_LINE_LENGTH = 4000;
  private static final int FEWEST_RSA_BITS = 2048;
  private static final int ED25519_BYTES = 32;

  /** What comes before an Ed25519 key's bytes in X.509 (RFC 8410, section 4). */
  private static final String ED25519_HEADER = "302a300506032b6570032100";

  /** Reads a line of {@code authorized_keys} that has no options. Throws {@link Refused}. */
  public static SshKey parse(String line) {
    if (line.contains("PRIVATE KEY")) {
      throw Refused.invalid("That is a private key. Give the line in its .pub file.");
    }
    if (line.length() > MAX_LINE_LENGTH || line.strip().lines().count() > 1) {
      throw Refused.invalid("An SSH key is one line of up to " + MAX_LINE_LENGTH + " characters.");
    }
    String[] words = line.strip().split("\\s+", 3);
    if (words.length < 2 || Type.labelled(words[0]).isEmpty()) {
      throw Refused.invalid(
          "An SSH key is the line in a .pub file, with no options and no certificate. It begins with one of: %s."
              .formatted(
                  Stream.of(Type.values()).map(it -> it.label).collect(Collectors.joining(", "))));
    }
    try {
      var key =
          new SshKey(
              new Bytes(Base64.getDecoder().decode(words[1])), words.length > 2 ? words[2] : "");
      Parts parts = key.parts();
      if (!parts.type().label.equals(words[0])) {
        throw new MalformedException("it is of another type");
      }
      return key;
    } catch (IllegalArgumentException | MalformedException | GeneralSecurityException _) {
      throw Refused.invalid("This " + words[0] + " key is damaged. Copy its whole line again.");
    }
  }

  public String line() {
    String type = new SshReader(blob.array()).text();
    return (type + ' ' + Base64.getEncoder().encodeToString(blob.array()) + ' ' + comment).strip();
  }

  /** As {@code ssh-keygen -l} prints it. */
  public String fingerprint() {
    return "SHA256:"
        + Base64.getEncoder().withoutPadding().encodeToString(Digest.sha256(blob.array()));
  }

  /** Whatever their comments. */
  public boolean isTheSameAs(SshKey other) {
    return blob.equals(other.blob);
  }

  Parts parts() throws GeneralSecurityException {
    var in = new SshReader(blob.array());
    Type type =
        Type.labelled(in.text()).orElseThrow(() -> new MalformedException("an unknown type"));
    PublicKey key =
        switch (type) {
          case ED25519, HARDWARE_ED25519 -> ed25519(in.string());
          case P256, P384, P521, HARDWARE_P256 -> ecdsa(type.curveBits, in.text(), in.string());
          case RSA -> rsa(in.unsigned(), in.unsigned());
        };
    var application = new Bytes(type.isHardware() ? in.string() : new byte[0]);
    in.end();
    return new Parts(type, key, application);
  }

  private static PublicKey ed25519(byte[] point) throws GeneralSecurityException {
    if (point.length != ED25519_BYTES) {
      throw new MalformedException("a point of the wrong length");
    }
    byte[] encoded = HexFormat.of().parseHex(ED25519_HEADER + HexFormat.of().formatHex(point));
    return KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded));
  }

  /** The point is uncompressed: a 4, and then both coordinates (RFC 5656, section 3.1). */
  private static PublicKey ecdsa(int bits, String curve, byte[] point)
      throws GeneralSecurityException {
    int size = Math.ceilDiv(bits, Byte.SIZE);
    if (!curve.equals("nistp" + bits) || point.length != 1 + 2 * size || point[0] != 4) {
      throw new MalformedException("a point of another curve");
    }
    var parameters = AlgorithmParameters.getInstance("EC");
    parameters.init(new ECGenParameterSpec("secp" + bits + "r1"));
    var x = new BigInteger(1, Arrays.copyOfRange(point, 1, 1 + size));
    var y = new BigInteger(1, Arrays.copyOfRange(point, 1 + size, point.length));
    return KeyFactory.getInstance("EC")
        .generatePublic(
            new ECPublicKeySpec(
                new ECPoint(x, y), parameters.getParameterSpec(ECParameterSpec.class)));
  }

  private static PublicKey rsa(BigInteger exponent, BigInteger modulus)
      throws GeneralSecurityException {
    if (modulus.bitLength() < FEWEST_RSA_BITS) {
      throw Refused.invalid("An RSA key needs at least " + FEWEST_RSA_BITS + " bits.");
    }
    return KeyFactory.getInstance("RSA").generatePublic(new RSAPublicKeySpec(modulus, exponent));
  }
}
