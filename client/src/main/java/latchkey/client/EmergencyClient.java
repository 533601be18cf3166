package latchkey.client;

import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import latchkey.api.EmergencyCalls.ChallengeReply;
import latchkey.api.EmergencyCalls.ChallengeRequest;
import latchkey.api.EmergencyCalls.ExtensionReply;
import latchkey.api.EmergencyCalls.ExtensionRequest;
import latchkey.api.EmergencyCalls.SignatureRequest;
import latchkey.api.Json;
import latchkey.api.SignInReply;
import org.jspecify.annotations.Nullable;

/**
 * The emergency calls of one server, since only the server that drew a challenge takes it. A future
 * fails as {@link Client}'s do.
 */
public record EmergencyClient(Transport transport, URI server) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  public CompletableFuture<ChallengeReply> challenge(String user) {
    return post("challenges", null, new ChallengeRequest(user), ChallengeReply.class);
  }

  public CompletableFuture<SignInReply> signIn(SignatureRequest request) {
    return post("sign-ins", null, request, SignInReply.class);
  }

  /** Any server of the region takes it, and it may be repeated. */
  public CompletableFuture<ExtensionReply> extend(String credential, ExtensionRequest request) {
    return post("extensions", credential, request, ExtensionReply.class);
  }

  private <T> CompletableFuture<T> post(
      String call, @Nullable String credential, Object body, Class<T> reply) {
    var request =
        new Transport.Request("/v1/emergency/" + call, credential, Json.write(body), TIMEOUT);
    return transport.send(server, request).thenApply(it -> Client.read(server, it, reply));
  }
}
