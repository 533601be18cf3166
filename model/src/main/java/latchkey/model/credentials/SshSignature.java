package latchkey.model.credentials;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.Signature;
import java.security.SignatureException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import latchkey.model.Digest;
import latchkey.wire.Bytes;
import latchkey.wire.MalformedException;

/**
 * What {@code ssh-keygen -Y sign} writes. OpenSSH describes it in PROTOCOL.sshsig, and what a
 * hardware key adds in PROTOCOL.u2f.
 */
public final class SshSignature {
  private static final String BEGIN = "-----BEGIN SSH SIGNATURE-----";
  private static final String END = "-----END SSH SIGNATURE-----";
  private static final byte[] MAGIC = "SSHSIG".getBytes(US_ASCII);
  private static final int VERSION = 1;

  /** A hardware key's flags: it was touched, and it has checked a PIN or a finger. */
  private static final int USER_PRESENT = 0x01;

  private static final int USER_VERIFIED = 0x04;

  /** Those flags, and a counter. */
  private static final int HARDWARE_BYTES = 5;

  private final SshKey key;
  private final String namespace;
  private final String hash;
  private final String algorithm;
  private final byte[] value;

  /** Empty unless a hardware key made it. */
  private final byte[] flagsAndCounter;

  private SshSignature(SshReader in) {
    if (!Arrays.equals(in.bytes(MAGIC.length), MAGIC) || in.uint32() != VERSION) {
      throw new MalformedException("not a signature of version 1");
    }
    key = new SshKey(new Bytes(in.string()), "");
    namespace = in.text();
    in.string(); // Reserved, and ignored.
    hash = in.text();
    var inner = new SshReader(in.string());
    in.end();
    algorithm = inner.text();
    value = inner.string();
    flagsAndCounter = inner.bytes(algorithm.startsWith("sk-") ? HARDWARE_BYTES : 0);
    inner.end();
  }

  /** Empty for any other text. */
  public static Optional<SshSignature> parse(String armoured) {
    String text = armoured.strip();
    if (!text.startsWith(BEGIN)
        || !text.endsWith(END)
        || text.length() < BEGIN.length() + END.length()) {
      return Optional.empty();
    }
    String body = text.substring(BEGIN.length(), text.length() - END.length());
    try {
      byte[] bytes = Base64.getDecoder().decode(body.replaceAll("\\s", ""));
      return Optional.of(new SshSignature(new SshReader(bytes)));
    } catch (IllegalArgumentException | MalformedException _) {
      return Optional.empty();
    }
  }

  /** The key that it claims to be by. */
  public SshKey key() {
    return key;
  }

  /** Whether it claims that a hardware key has checked who its user is. */
  public boolean hasVerifiedItsUser() {
    return hasFlag(USER_VERIFIED);
  }

  /** Whether its key made it, with those claims, for this purpose and of this message. */
  public boolean signs(String purpose, byte[] message) {
    try {
      SshKey.Parts parts = key.parts();
      boolean isHardware = parts.type().isHardware();
      if (!namespace.equals(purpose) || (isHardware && !hasFlag(USER_PRESENT))) {
        return false;
      }
      var verifier = Signature.getInstance(algorithmOf(parts.type()));
      verifier.initVerify(parts.key());
      if (isHardware) {
        verifier.update(Digest.sha256(parts.application().array()));
        verifier.update(flagsAndCounter);
      }
      byte[] signed = signedFormOf(message);
      verifier.update(isHardware ? Digest.sha256(signed) : signed);
      return verifier.verify(parts.type().curveBits == 0 ? value : sideBySide(parts.type()));
    } catch (GeneralSecurityException | MalformedException _) {
      return false;
    }
  }

  private boolean hasFlag(int flag) {
    return flagsAndCounter.length > 0 && (flagsAndCounter[0] & flag) != 0;
  }

  private byte[] signedFormOf(byte[] message) throws GeneralSecurityException {
    var digest =
        MessageDigest.getInstance(
            switch (hash) {
              case "sha256" -> "SHA-256";
              case "sha512" -> "SHA-512";
              default -> throw new SignatureException("an unknown hash");
            });
    var out = new ByteArrayOutputStream();
    out.writeBytes(MAGIC);
    writeString(out, namespace.getBytes(US_ASCII));
    writeString(out, new byte[0]);
    writeString(out, hash.getBytes(US_ASCII));
    writeString(out, digest.digest(message));
    return out.toByteArray();
  }

  private static void writeString(ByteArrayOutputStream out, byte[] bytes) {
    out.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
    out.writeBytes(bytes);
  }

  /** Java's name for it. RSA with SHA-1 is refused. */
  private String algorithmOf(SshKey.Type type) throws SignatureException {
    boolean fits =
        type == SshKey.Type.RSA
            ? algorithm.matches("rsa-sha2-(256|512)")
            : algorithm.equals(type.label);
    if (!fits) {
      throw new SignatureException("not an algorithm of this key");
    }
    return switch (type) {
      case ED25519, HARDWARE_ED25519 -> "Ed25519";
      case P256, HARDWARE_P256 -> "SHA256withECDSAinP1363Format";
      case P384 -> "SHA384withECDSAinP1363Format";
      case P521 -> "SHA512withECDSAinP1363Format";
      case RSA -> algorithm.endsWith("256") ? "SHA256withRSA" : "SHA512withRSA";
    };
  }

  /** ECDSA's two numbers, each padded to the size of its curve. */
  private byte[] sideBySide(SshKey.Type type) throws SignatureException {
    int size = Math.ceilDiv(type.curveBits, Byte.SIZE);
    var both = new byte[2 * size];
    var in = new SshReader(value);
    for (int end = size; end <= both.length; end += size) {
      BigInteger number = in.unsigned();
      if (number.bitLength() > type.curveBits) {
        throw new SignatureException("a number beyond its curve");
      }
      byte[] bytes = number.toByteArray();
      int length = Math.min(bytes.length, size);
      System.arraycopy(bytes, bytes.length - length, both, end - length, length);
    }
    in.end();
    return both;
  }
}
