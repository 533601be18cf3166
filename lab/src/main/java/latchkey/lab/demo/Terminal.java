package latchkey.lab.demo;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import latchkey.config.Endpoint;
import latchkey.config.LabFile;
import latchkey.tacacs.Arguments;
import latchkey.tacacs.AuthenticationContinue;
import latchkey.tacacs.AuthenticationReply;
import latchkey.tacacs.AuthenticationStart;
import latchkey.tacacs.AuthorizationReply;
import latchkey.tacacs.AuthorizationRequest;
import latchkey.tacacs.Body;
import latchkey.tacacs.Caller;
import latchkey.tacacs.Header;
import latchkey.tacacs.MalformedPacketException;
import latchkey.tacacs.Packet;

/** A user on one terminal of an IOS router, which asks a server over TACACS+ as a real one does. */
public final class Terminal {
  private static final int TIMEOUT_MS = 5000;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final LabFile.Device device;
  private final Caller caller;
  private final byte[] key;
  private final int loginSessionId = RANDOM.nextInt();

  public Terminal(LabFile.Device device, String user, String port) {
    this(device, user, port, "192.0.2.10");
  }

  public Terminal(LabFile.Device device, String user, String port, String remoteAddress) {
    this.device = device;
    caller = new Caller(user, port, remoteAddress);
    key = device.secret().getBytes(StandardCharsets.UTF_8);
  }

  /** Calling this again is a retransmit: the same request, byte for byte. */
  public Answer logIn(LabFile.Server server, String token) {
    try {
      AuthenticationReply reply = authenticate(server, token);
      return reply.status() == AuthenticationReply.Status.PASS
          ? Answer.YES
          : Answer.saying(reply.message());
    } catch (IOException | MalformedPacketException e) {
      return Answer.none(e);
    }
  }

  public Answer run(LabFile.Server server, String command) {
    try {
      AuthorizationReply reply = authorize(server, command);
      return reply.status() == AuthorizationReply.Status.PASS_ADD
          ? Answer.YES
          : Answer.saying(reply.message());
    } catch (IOException | MalformedPacketException e) {
      return Answer.none(e);
    }
  }

  public AuthenticationReply authenticate(LabFile.Server server, String password)
      throws IOException, MalformedPacketException {
    try (Socket socket = connect(server)) {
      var start = AuthenticationStart.ascii(caller, "");
      Header first = Header.opening(start, loginSessionId, false);
      var reply = (AuthenticationReply) exchange(socket, first, start);
      if (reply.status() != AuthenticationReply.Status.GET_PASSWORD) {
        return reply;
      }
      var typed = new AuthenticationContinue(password, false);
      return (AuthenticationReply) exchange(socket, first.next().next(), typed);
    }
  }

  public AuthorizationReply authorize(LabFile.Server server, String command)
      throws IOException, MalformedPacketException {
    var arguments = new ArrayList<>(List.of("service=shell"));
    for (String word : (command + " <cr>").split(" ", -1)) {
      arguments.add((arguments.size() == 1 ? "cmd=" : "cmd-arg=") + word);
    }
    var request = new AuthorizationRequest(caller, new Arguments(arguments));
    try (Socket socket = connect(server)) {
      return (AuthorizationReply)
          exchange(socket, Header.opening(request, RANDOM.nextInt(), false), request);
    }
  }

  private Socket connect(LabFile.Server server) throws IOException {
    InetSocketAddress address = Endpoint.parse(server.tacacs()).resolve();
    var socket =
        new Socket(
            address.getAddress(), address.getPort(), InetAddress.ofLiteral(device.address()), 0);
    socket.setSoTimeout(TIMEOUT_MS);
    return socket;
  }

  private Body exchange(Socket socket, Header header, Body body)
      throws IOException, MalformedPacketException {
    socket.getOutputStream().write(Packet.seal(header, body, key).toBytes());
    var received = ByteBuffer.allocate(Packet.MAX_BYTES);
    Packet reply = null;
    while (reply == null) {
      int count =
          socket.getInputStream().read(received.array(), received.position(), received.remaining());
      if (count < 0) {
        throw new EOFException("the server closed the connection");
      }
      reply = Packet.read(received.position(received.position() + count).duplicate().flip());
    }
    return reply.open(key);
  }
}
