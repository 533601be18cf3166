package latchkey.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bodies of the calls under {@code /v1/emergency}. */
public final class EmergencyCalls {
  private EmergencyCalls() {}

  public record ChallengeRequest(String user) {}

  /** The challenge is signed as it is, with no line end, under this namespace. */
  public record ChallengeReply(String challenge, String namespace, String region) {}

  /** The duration is written like {@code 2h}. */
  public record ExtensionRequest(String requestId, String duration, String reason) {}

  /**
   * What became of one person's request.
   *
   * @param state "waiting" for a second person, or "extended"
   * @param until when the request lapses, or else when the extension ends
   */
  public record ExtensionReply(String state, String region, List<String> people, Instant until) {}

  /**
   * For the server that drew the challenge.
   *
   * @param signature as {@code ssh-keygen -Y sign} prints it
   * @param password not needed if a hardware key has verified its user
   */
  public record SignatureRequest(
      String user, String challenge, String signature, @Nullable String password) {
    @Override
    public String toString() {
      return "SignatureRequest[" + user + "]";
    }
  }
}
