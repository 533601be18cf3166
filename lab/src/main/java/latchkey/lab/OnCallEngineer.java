package latchkey.lab;

import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import latchkey.api.ChangesRequest;
import latchkey.api.EmergencyCalls.ChallengeReply;
import latchkey.api.EmergencyCalls.SignatureRequest;
import latchkey.api.GrantSpec;
import latchkey.api.PrincipalSpec;
import latchkey.api.RoleSpec;
import latchkey.client.Client;
import latchkey.client.EmergencyClient;
import latchkey.model.Names;
import latchkey.model.credentials.Passwords;
import latchkey.model.credentials.Totp;

/** An engineer whom the demo or a drill adds to a lab, with an SSH key and the right to extend. */
public final class OnCallEngineer {
  /** Only the emergency role permits it. */
  public static final String REPAIR = "configure terminal";

  /** Only the engineer's ordinary role permits it. */
  public static final String ROUTINE = "show version";

  private static final String ON_CALL = "on-call";

  public final String name;
  private final String password = UUID.randomUUID().toString();
  private final SoftSshKey key = new SoftSshKey(UUID.randomUUID().toString());

  public OnCallEngineer(String name) {
    this.name = name;
  }

  /** Adds them, with their emergency role on every device. */
  public static ChangesRequest adding(List<OnCallEngineer> all) {
    return ChangesRequest.upserting(
        Client.newRequestId(),
        all.stream().map(OnCallEngineer::record).toList(),
        List.of(),
        List.of(new RoleSpec(ON_CALL, 15, List.of(RoleSpec.Rule.permitting(REPAIR)))),
        List.of(
            new GrantSpec(ON_CALL, List.of(ON_CALL), List.of(Names.EVERYTHING), ON_CALL)
                .forEmergencies()));
  }

  /** Answers a new challenge of that server's. */
  public CompletableFuture<SignatureRequest> proofFor(EmergencyClient server) {
    return server.challenge(name).thenApply(this::sign);
  }

  public SignatureRequest sign(ChallengeReply it) {
    return new SignatureRequest(
        name, it.challenge(), key.sign(it.namespace(), it.challenge()), password);
  }

  private PrincipalSpec record() {
    var random = new SecureRandom();
    return PrincipalSpec.engineer(
            name,
            List.of("read-only", ON_CALL),
            Passwords.hash(password, random),
            Totp.newSecret(random))
        .withEmergencyAccess(List.of(key.line()), List.of("extend"));
  }
}
