package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import latchkey.api.Json;
import latchkey.api.SignInReply;
import latchkey.config.SecretFile;
import latchkey.model.Digest;
import latchkey.model.Keyring;
import latchkey.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The sign-in that one job's runs of the command share, so that they get the same login names. Its
 * file is sealed with the job's key, and so is of no use to anyone who lacks that.
 */
final class KeptSignIn {
  private static final int MAX_BYTES = 4096;

  private final Keyring keyring;
  private final Path file;

  KeptSignIn(Path folder, String key) {
    byte[] secret = Digest.sha256(("kept sign-in " + key).getBytes(UTF_8));
    keyring = Keyring.parse("v1:" + HexFormat.of().formatHex(secret));
    file = folder.resolve("job-" + HexFormat.of().toHexDigits(keyring.ids()[0]) + ".sign-in");
  }

  /**
   * The one that is kept. If there is none, or it is the refused one, a new one takes its place.
   * Runs take turns at this, so those that start together all get the same.
   *
   * @throws IOException if none can be kept here
   */
  SignInReply get(@Nullable SignInReply refused, Supplier<SignInReply> signIn) throws IOException {
    SecretFile.createFolder(requireNonNull(file.getParent()));
    try (var channel = FileChannel.open(file, Set.of(CREATE, READ, WRITE), SecretFile.OWNER_ONLY);
        var _ = channel.lock()) {
      var sealed = new Bytes(Channels.newInputStream(channel).readNBytes(MAX_BYTES));
      Optional<SignInReply> kept =
          keyring
              .open(Keyring.Purpose.SIGN_IN, sealed)
              .map(json -> Json.readReply(json, SignInReply.class));
      if (kept.isPresent() && !kept.get().equals(refused)) {
        return kept.get();
      }
      SignInReply fresh = signIn.get();
      Channels.newOutputStream(channel.truncate(0))
          .write(keyring.seal(Keyring.Purpose.SIGN_IN, Json.write(fresh)).array());
      return fresh;
    }
  }
}
