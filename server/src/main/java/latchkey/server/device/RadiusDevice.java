package latchkey.server.device;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.platforms.PlatformProfile;
import latchkey.model.policy.Rights;
import latchkey.radius.Attribute;
import latchkey.radius.Client;
import latchkey.radius.Packet;
import latchkey.radius.Reply;
import latchkey.server.decide.Asker;
import latchkey.store.tokens.Redemption;
import latchkey.wire.Codec;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/** Answers one device's RADIUS requests from the broker. What is not decided gets silence. */
final class RadiusDevice extends KnownDevice implements Client {
  /**
   * What an Access-Accept carries. The token's receipt keeps it, so that no change of the policy or
   * the inventory changes the answer to a resend (P2).
   */
  private record Acceptance(List<Attribute> attributes, boolean withClass) {}

  private static final Codec<Acceptance> ACCEPTANCES = Codec.of(Acceptance.class);

  RadiusDevice(
      Port port, Device device, PlatformProfile profile, Prefix address, List<byte[]> keys) {
    super(port, device, profile, address, keys);
  }

  private RadiusDevice(RadiusDevice same, byte[] key) {
    super(same, key);
  }

  @Override
  public Client under(byte[] key) {
    return keys().size() == 1 ? this : new RadiusDevice(this, key);
  }

  @Override
  public boolean requiresMessageAuthenticator() {
    return device.requiresMessageAuthenticator();
  }

  @Override
  public CompletableFuture<Reply> logIn(Packet request, String password) {
    boolean signed = request.first(Attribute.MESSAGE_AUTHENTICATOR) != null;
    Asker proven =
        asker(request)
            .onlyFor(it -> sharesAKeyWith(it) && (signed || !it.requiresMessageAuthenticator()));
    return logIn(proven, request, password);
  }

  private CompletableFuture<Reply> logIn(Asker asker, Packet request, String password) {
    byte[] protocolId =
        ByteBuffer.allocate(1 + Packet.AUTHENTICATOR_BYTES)
            .put((byte) request.identifier())
            .put(request.authenticator())
            .array();
    return redeem(asker, password, protocolId, this::offer)
        .thenApply(
            it ->
                it.refusal()
                    .map(why -> Reply.reject(explain(why, asker, it)))
                    .orElseGet(() -> accept(asker, it)));
  }

  @Override
  public void refusedMethod(Packet request, String reason) {
    auditUnsupported("redeem", asker(request), reason);
  }

  @Override
  public CompletableFuture<?> account(Packet request) {
    return keep(asker(request), Activity.of(request));
  }

  private byte[] offer(Asker asker, boolean inAnEmergency, Estate estate) {
    Device record = requireNonNullElse(estate.deviceAt(asker.address()), device);
    Rights rights =
        estate.rights(
            asker.line().user(),
            record.name(),
            asker.occasion(broker.timeMs()).inAnEmergency(inAnEmergency));
    return rights == null
        ? new byte[0]
        : ACCEPTANCES.encode(
            new Acceptance(replies.radius(rights), record.takesDisconnects()), Level.FIRST);
  }

  /** A receipt of the first feature level holds only the privilege. */
  private Reply accept(Asker asker, Redemption login) {
    byte[] kept = login.attributes().array();
    Acceptance acceptance =
        kept.length > 0
            ? ACCEPTANCES.decode(kept, Level.FIRST)
            : new Acceptance(
                replies.radius(login.privilege(), rightsOf(asker), profile),
                device.takesDisconnects());
    var attributes = new ArrayList<>(acceptance.attributes());
    if (acceptance.withClass()) {
      Stream.of(login.tokenId(), login.tokenId() + login.origin())
          .distinct()
          .forEach(it -> attributes.add(Attribute.text(Attribute.CLASS, it)));
    }
    return Reply.accept(attributes);
  }

  private @Nullable Rights rightsOf(Asker asker) {
    return broker
        .view()
        .estate()
        .rights(asker.line().user(), device.name(), asker.occasion(broker.timeMs()));
  }

  private Asker asker(Packet request) {
    OptionalLong number = request.integer(Attribute.NAS_PORT);
    String port =
        number.isPresent()
            ? Long.toString(number.getAsLong())
            : request.text(Attribute.NAS_PORT_ID);
    return asker(
        request.text(Attribute.USER_NAME), port, request.text(Attribute.CALLING_STATION_ID), true);
  }
}
