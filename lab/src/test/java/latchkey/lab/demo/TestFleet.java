package latchkey.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import latchkey.api.ChangesRequest;
import latchkey.api.DeviceSpec;
import latchkey.api.SignInRequest;
import latchkey.api.TokenReply;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.client.Transport;
import latchkey.config.Endpoint;
import latchkey.config.LabFile;
import latchkey.radius.Attribute;
import latchkey.radius.Code;
import latchkey.radius.MalformedPacketException;
import latchkey.radius.Packet;
import latchkey.radius.Secret;
import latchkey.runtime.Patience;
import latchkey.tacacs.AuthorizationReply;

/** Logs a lab's jobs in to its devices, each through the first server of the device's region. */
public final class TestFleet implements AutoCloseable {
  public static final Duration PATIENCE = Duration.ofMinutes(1);

  private final LabFile lab;
  private final HttpsTransport transport;

  public TestFleet(LabFile lab) throws IOException {
    this.lab = lab;
    transport = new HttpsTransport(Path.of(lab.ca()), 1);
  }

  public LabFile.Device device(String name) {
    return lab.devices().stream().filter(it -> it.name().equals(name)).findFirst().orElseThrow();
  }

  /** Returns once the device's region knows the port. */
  public void setDisconnectPort(LabFile.Device it, int port) {
    var spec =
        new DeviceSpec(
            it.name(),
            it.address(),
            it.platform(),
            it.region(),
            List.of(),
            it.secret(),
            null,
            null,
            port,
            null,
            null);
    put(it, spec);
  }

  /** Returns once the device's region knows that. */
  public void setAddress(LabFile.Device it, String address) {
    put(it, DeviceSpec.of(it.name(), address, it.platform(), it.region(), List.of(), it.secret()));
  }

  /** Returns once the device's region knows that. */
  public void setNoFallback(LabFile.Device it) {
    put(
        it,
        DeviceSpec.of(it.name(), it.address(), it.platform(), it.region(), List.of(), it.secret())
            .withNoFallback(true));
  }

  private void put(LabFile.Device it, DeviceSpec spec) {
    var change =
        ChangesRequest.upserting(
            Client.newRequestId(), List.of(), List.of(spec), List.of(), List.of());
    Client client = client(it);
    long index = client.apply(signIn(client, lab.adminKey()), change).join().index();
    Patience.await(PATIENCE, () -> client.status().join().markIndex() >= index, () -> "no change");
  }

  public String mint(String job, LabFile.Device device) {
    return minted(job, device).token();
  }

  /** Gives the name that the mint offered. */
  public String logInAsOffered(String job, LabFile.Device device, String port) {
    TokenReply minted = minted(job, device);
    assertThat(logIn(minted.user(), device, port, minted.token())).isEqualTo("yes");
    return minted.user();
  }

  private TokenReply minted(String job, LabFile.Device device) {
    Client client = client(device);
    String key =
        lab.jobs().stream().filter(it -> it.name().equals(job)).findAny().orElseThrow().key();
    return client.mint(signIn(client, key), device.name()).join();
  }

  /** "yes", or "no" and the refusal's code in brackets. */
  public String logIn(String job, LabFile.Device device, String port, String token) {
    return new Terminal(device, job, port).logIn(home(device), token).word();
  }

  public String logIn(String job, LabFile.Device device, String port) {
    return logIn(job, device, port, mint(job, device));
  }

  public String run(String job, LabFile.Device device, String port, String command) {
    return new Terminal(device, job, port).run(home(device), command).word();
  }

  public AuthorizationReply.Status authorize(
      String job, LabFile.Device device, String port, String command)
      throws IOException, latchkey.tacacs.MalformedPacketException {
    return new Terminal(device, job, port).authorize(home(device), command).status();
  }

  /** Returns the Access-Accept's Class, or empty. */
  public String logInOverRadius(String job, LabFile.Device device, int port)
      throws IOException, MalformedPacketException {
    byte[] random = new byte[Packet.AUTHENTICATOR_BYTES];
    new SecureRandom().nextBytes(random);
    Packet reply =
        exchange(
            device, secret(device).accessRequest(1, random, mint(job, device), line(job, port)));
    assertThat(reply.code()).isEqualTo(Code.ACCESS_ACCEPT);
    return reply.text(Attribute.CLASS);
  }

  public void accountOverRadius(
      String job, LabFile.Device device, int port, int status, String session, String echoedClass)
      throws IOException, MalformedPacketException {
    var attributes = new ArrayList<>(line(job, port));
    attributes.add(Attribute.integer(Attribute.ACCT_STATUS_TYPE, status));
    attributes.add(Attribute.text(Attribute.ACCT_SESSION_ID, session));
    if (!echoedClass.isEmpty()) {
      attributes.add(Attribute.text(Attribute.CLASS, echoedClass));
    }
    assertThat(exchange(device, secret(device).accountingRequest(2, attributes)).code())
        .isEqualTo(Code.ACCOUNTING_RESPONSE);
  }

  private static List<Attribute> line(String job, int port) {
    return List.of(
        Attribute.text(Attribute.USER_NAME, job), Attribute.integer(Attribute.NAS_PORT, port));
  }

  private static Secret secret(LabFile.Device device) {
    return new Secret(device.secret().getBytes(UTF_8));
  }

  private Packet exchange(LabFile.Device device, Packet request)
      throws IOException, MalformedPacketException {
    byte[] bytes = request.toBytes();
    try (var socket = new DatagramSocket(0, InetAddress.ofLiteral(device.address()))) {
      socket.setSoTimeout((int) PATIENCE.toMillis());
      socket.connect(Endpoint.parse(home(device).radius()).resolve());
      socket.send(new DatagramPacket(bytes, bytes.length));
      var reply = new DatagramPacket(new byte[Packet.MAX_BYTES], Packet.MAX_BYTES);
      socket.receive(reply);
      return Packet.read(ByteBuffer.wrap(reply.getData()));
    }
  }

  public Client client(LabFile.Device device) {
    return new Client(transport, List.of(URI.create(home(device).api())));
  }

  public static String signIn(Client client, String key) {
    return client.signIn(SignInRequest.withKey(key)).join().credential();
  }

  public String metrics(LabFile.Server server) {
    var request = new Transport.Request("/metrics", null, null, PATIENCE);
    return new String(transport.send(URI.create(server.api()), request).join().body(), UTF_8);
  }

  private LabFile.Server home(LabFile.Device device) {
    return lab.region(device.region()).servers().getFirst();
  }

  @Override
  public void close() {
    transport.close();
  }
}
