package latchkey.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.NamedParameterSpec;
import java.util.Arrays;
import java.util.Base64;

/** An Ed25519 key that signs as {@code ssh-keygen -Y sign} does, so that a lab needs no OpenSSH. */
public final class SoftSshKey {
  private static final String TYPE = "ssh-ed25519";
  private static final int POINT_BYTES = 32;

  private final KeyPair pair;

  /** The same secret gives the same key. */
  public SoftSshKey(String secret) {
    try {
      var random = SecureRandom.getInstance("SHA1PRNG");
      random.setSeed(secret.getBytes(UTF_8));
      var generator = KeyPairGenerator.getInstance("Ed25519");
      generator.initialize(NamedParameterSpec.ED25519, random);
      pair = generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** As in {@code authorized_keys}. */
  public String line() {
    return TYPE + ' ' + Base64.getEncoder().encodeToString(blob());
  }

  public String sign(String namespace, String message) {
    try {
      byte[] purpose = strings(bytes(namespace), new byte[0], bytes("sha512"));
      var signer = Signature.getInstance("Ed25519");
      signer.initSign(pair.getPrivate());
      signer.update(bytes("SSHSIG"));
      signer.update(purpose);
      signer.update(strings(MessageDigest.getInstance("SHA-512").digest(bytes(message))));
      var out = new ByteArrayOutputStream();
      out.writeBytes(bytes("SSHSIG\0\0\0\1"));
      out.writeBytes(strings(blob()));
      out.writeBytes(purpose);
      out.writeBytes(strings(strings(bytes(TYPE), signer.sign())));
      return "-----BEGIN SSH SIGNATURE-----\n"
          + Base64.getEncoder().encodeToString(out.toByteArray())
          + "\n-----END SSH SIGNATURE-----\n";
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private byte[] blob() {
    byte[] encoded = pair.getPublic().getEncoded();
    return strings(
        bytes(TYPE), Arrays.copyOfRange(encoded, encoded.length - POINT_BYTES, encoded.length));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  /** Each after its length. */
  private static byte[] strings(byte[]... all) {
    var out = new ByteArrayOutputStream();
    for (byte[] each : all) {
      out.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(each.length).array());
      out.writeBytes(each);
    }
    return out.toByteArray();
  }
}
