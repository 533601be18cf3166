package latchkey.server.device;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import latchkey.model.Device;
import latchkey.model.Names;
import latchkey.model.Rights;
import latchkey.radius.Attribute;
import latchkey.radius.Client;
import latchkey.radius.Packet;
import latchkey.radius.Reply;
import latchkey.server.Asker;
import latchkey.server.Broker;
import latchkey.store.Redemption;

/** Answers one device's RADIUS requests from the broker. What is not decided gets silence. */
final class RadiusDevice extends KnownDevice implements Client {
  /** Values of Service-Type (RFC 2865 §5.6). */
  private static final int ADMINISTRATIVE = 6;

  private static final int NAS_PROMPT = 7;

  RadiusDevice(Broker broker, Device device, List<byte[]> keys) {
    super(broker, device, keys);
  }

  @Override
  public boolean requiresMessageAuthenticator() {
    return device.requiresMessageAuthenticator();
  }

  @Override
  public CompletableFuture<Reply> logIn(Packet request, String password) {
    Asker asker = asker(request);
    byte[] protocolId =
        ByteBuffer.allocate(1 + Packet.AUTHENTICATOR_BYTES)
            .put((byte) request.identifier())
            .put(request.authenticator())
            .array();
    return broker
        .logins()
        .redeem(asker, password, protocolId)
        .thenApply(
            it ->
                it.refusal()
                    .map(why -> Reply.reject(why.message()))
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

  private Reply accept(Asker asker, Redemption login) {
    Rights rights = broker.view().estate().rights(Names.fold(asker.user()), device.name());
    var shell = Shell.of(login.privilege(), rights, broker.settings().loginLifetime());
    int seconds = Math.clamp(shell.lifetime().toSeconds(), 1, Integer.MAX_VALUE);
    var attributes = new ArrayList<Attribute>();
    attributes.add(
        Attribute.integer(
            Attribute.SERVICE_TYPE, shell.hasFullPrivilege() ? ADMINISTRATIVE : NAS_PROMPT));
    attributes.add(Attribute.integer(Attribute.SESSION_TIMEOUT, seconds));
    attributes.addAll(profile.dialect().radius(shell));
    if (device.takesDisconnects()) {
      attributes.add(Attribute.text(Attribute.CLASS, login.tokenId()));
    }
    return Reply.accept(attributes);
  }

  private Asker asker(Packet request) {
    OptionalLong number = request.integer(Attribute.NAS_PORT);
    String port =
        number.isPresent()
            ? Long.toString(number.getAsLong())
            : request.text(Attribute.NAS_PORT_ID);
    return new Asker(
        device,
        request.text(Attribute.USER_NAME),
        port,
        request.text(Attribute.CALLING_STATION_ID),
        true);
  }
}
