package latchkey.lab.demo;

import java.net.URI;
import java.util.List;
import java.util.function.Supplier;
import latchkey.api.ChangesRequest;
import latchkey.api.EmergencyCalls.SignatureRequest;
import latchkey.api.MarkSpec;
import latchkey.api.MarksRequest;
import latchkey.api.SignInRequest;
import latchkey.api.SubjectKind;
import latchkey.client.Client;
import latchkey.client.EmergencyClient;
import latchkey.client.Transport;
import latchkey.config.LabFile;
import latchkey.lab.OnCallEngineer;

/**
 * An engineer or a job at the API. A method gives one request, which may be asked more than once:
 * it keeps its request id.
 */
final class User {
  final String name;

  private final Transport transport;
  private final Supplier<SignInRequest> proof;
  private String credential = "";
  private String token = "";
  private String loginName = "";

  private User(Transport transport, String name, Supplier<SignInRequest> proof) {
    this.transport = transport;
    this.name = name;
    this.proof = proof;
  }

  static User job(Transport transport, String name, String key) {
    return new User(transport, name, () -> SignInRequest.withKey(key));
  }

  /** Reads one code now, and gives the same one at every sign-in. */
  static User engineer(Transport transport, LabFile.Engineer engineer) {
    String code = engineer.code();
    return new User(
        transport,
        engineer.name(),
        () ->
            SignInRequest.withCode(
                engineer.name(), engineer.password(), code, Client.newRequestId()));
  }

  /** One who has no code, and signs in by {@link #signsInBy}. */
  static User onCall(Transport transport, OnCallEngineer engineer) {
    return new User(
        transport,
        engineer.name,
        () -> {
          throw new IllegalStateException(engineer.name + " has no code");
        });
  }

  /** The token that was minted last. */
  String token() {
    return token;
  }

  /** The name that came with that token. */
  String loginName() {
    return loginName;
  }

  Supplier<Answer> signsIn(LabFile.Server server) {
    SignInRequest request = proof.get();
    return () -> Answer.to(at(server).signIn(request), reply -> credential = reply.credential());
  }

  Supplier<Answer> signsInBy(SignatureRequest signed, LabFile.Server server) {
    return () ->
        Answer.to(inAnEmergency(server).signIn(signed), reply -> credential = reply.credential());
  }

  Supplier<Answer> applies(LabFile.Server server, ChangesRequest change) {
    return () -> Answer.toChange(at(server).apply(credential, change));
  }

  EmergencyClient inAnEmergency(LabFile.Server server) {
    return new EmergencyClient(transport, URI.create(server.api()));
  }

  Supplier<Answer> mints(LabFile.Server server, LabFile.Device device) {
    return () ->
        Answer.to(
            at(server).mint(credential, device.name()),
            reply -> {
              token = reply.token();
              loginName = reply.user();
            });
  }

  Supplier<Answer> revokes(LabFile.Server server, User victim) {
    var mark = MarkSpec.of("revoke", SubjectKind.PRINCIPAL, victim.name, "the demo");
    var request = new MarksRequest(Client.newRequestId(), List.of(mark));
    return () -> Answer.toChange(at(server).mark(credential, request));
  }

  Client at(LabFile.Server server) {
    return new Client(transport, List.of(URI.create(server.api())));
  }
}
