package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import latchkey.api.EmergencyCalls.ChallengeReply;
import latchkey.api.EmergencyCalls.SignatureRequest;
import latchkey.api.SignInReply;
import latchkey.client.EmergencyClient;
import latchkey.model.credentials.SshSignature;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the steps of {@code latchkey login --emergency}. */
final class KeySignIn {
  /** Never the server's word, or a false server could have the key sign for another purpose. */
  private static final String NAMESPACE = "latchkey-emergency";

  @Option(
      names = "--emergency",
      required = true,
      description = "Sign in to a region that is cut off, by SSH key and password.")
  boolean emergency;

  @Option(
      names = "--ssh-key",
      required = true,
      paramLabel = "FILE",
      description = "With --emergency: your private key, or its .pub file if ssh-agent has it.")
  private Path key = Path.of("");

  private @Nullable String password;

  /** {@code known} is the user's password, if it need not be asked for. */
  SignInReply at(CutOffRegion region, String user, @Nullable String known) throws IOException {
    if (!Files.exists(key)) {
      throw new NoSuchFileException(key.toString());
    }
    password = known;
    return region.atAnyServer(
        server -> {
          try {
            return at(server, user);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Only the signature shows whether a hardware key has stood in for the password. */
  private SignInReply at(EmergencyClient server, String user) throws IOException {
    ChallengeReply drawn = Connection.await(server.challenge(user));
    String signature = sign(drawn.challenge());
    boolean verified =
        SshSignature.parse(signature).filter(SshSignature::hasVerifiedItsUser).isPresent();
    if (!verified && password == null) {
      password = Secrets.ask("Password");
    }
    return Connection.await(
        server.signIn(
            new SignatureRequest(user, drawn.challenge(), signature, verified ? null : password)));
  }

  private String sign(String challenge) throws IOException {
    Process signer;
    try {
      signer =
          new ProcessBuilder(
                  "ssh-keygen", "-q", "-Y", "sign", "-n", NAMESPACE, "-f", key.toString())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
    } catch (IOException e) {
      throw new IOException("cannot run ssh-keygen. Install OpenSSH 8.2 or later", e);
    }
    try (var input = signer.getOutputStream()) {
      input.write(challenge.getBytes(UTF_8));
    } catch (IOException _) {
      // It has failed before reading, and its exit status says so.
    }
    String signature = new String(signer.getInputStream().readAllBytes(), UTF_8);
    if (signer.onExit().join().exitValue() != 0) {
      throw new IOException(
          "ssh-keygen could not sign with " + key + ". If that is a .pub file, check: ssh-add -l");
    }
    return signature;
  }
}
