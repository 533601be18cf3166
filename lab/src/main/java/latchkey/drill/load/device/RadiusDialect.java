package latchkey.drill.load.device;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Exchange.Kind;
import latchkey.drill.load.net.Socket;
import latchkey.linux.Sockets;
import latchkey.radius.Attribute;
import latchkey.radius.Code;
import latchkey.radius.MalformedPacketException;
import latchkey.radius.Packet;
import latchkey.radius.Secret;

/** A session's requests in RADIUS: a login, and its start and stop records. */
final class RadiusDialect implements Dialect {
  private final Network network;
  private final RandomGenerator random;
  private final Login login;
  private final Secret secret;
  private final int task;
  private long startS;

  RadiusDialect(Network network, RandomGenerator random, Login login) {
    this.network = network;
    this.random = random;
    this.login = login;
    secret = new Secret(login.device().key);
    task = login.device().nextTask();
  }

  @Override
  public boolean sends(Kind kind) {
    return switch (kind) {
      case REDEEM, RESEND, REUSE, START_RECORD, STOP_RECORD -> true;
      default -> false;
    };
  }

  @Override
  public String port() {
    return Integer.toString(login.terminal());
  }

  @Override
  public Request request(Kind kind, int command) {
    Packet request =
        switch (kind) {
          case START_RECORD -> record(Attribute.STATUS_START);
          case STOP_RECORD -> record(Attribute.STATUS_STOP);
          default -> access();
        };
    return (server, _, flight) -> {
      Socket socket =
          network.connect(Sockets.Type.UDP, login.device(), server, listener(request, flight));
      flight.onEnd(socket::close);
      socket.send(request.toBytes());
    };
  }

  private Packet access() {
    var authenticator = new byte[Packet.AUTHENTICATOR_BYTES];
    random.nextBytes(authenticator);
    return secret.accessRequest(random.nextInt(256), authenticator, login.token(), line());
  }

  private Packet record(int status) {
    List<Attribute> attributes = line();
    attributes.add(Attribute.integer(Attribute.ACCT_STATUS_TYPE, status));
    attributes.add(Attribute.text(Attribute.ACCT_SESSION_ID, Integer.toHexString(task)));
    long nowS = Clock.epochS();
    attributes.add(Attribute.integer(Attribute.EVENT_TIMESTAMP, (int) nowS));
    if (status == Attribute.STATUS_START) {
      startS = nowS;
    } else {
      attributes.add(Attribute.integer(Attribute.ACCT_SESSION_TIME, (int) (nowS - startS)));
    }
    return secret.accountingRequest(random.nextInt(256), attributes);
  }

  private List<Attribute> line() {
    return new ArrayList<>(
        List.of(
            Attribute.text(Attribute.USER_NAME, login.user()),
            Attribute.nasAddress(login.device().address),
            Attribute.integer(Attribute.NAS_PORT, login.terminal()),
            Attribute.text(Attribute.CALLING_STATION_ID, login.remoteAddress())));
  }

  private Socket.Listener listener(Packet request, Flight flight) {
    return new Socket.Listener() {
      @Override
      public void received(byte[] bytes) {
        try {
          hear(request, Packet.read(ByteBuffer.wrap(bytes)), flight);
        } catch (MalformedPacketException e) {
          flight.end(Answer.MALFORMED, String.valueOf(e.getMessage()));
        }
      }

      @Override
      public void failed(Answer answer) {
        flight.end(answer, "");
      }
    };
  }

  private void hear(Packet request, Packet reply, Flight flight) {
    if (!secret.verifiesReply(reply, request)) {
      // A port that was used moments ago can get the late reply to another request.
      return;
    }
    if (request.code() == Code.ACCOUNTING_REQUEST) {
      flight.end(reply.code() == Code.ACCOUNTING_RESPONSE ? Answer.YES : Answer.MALFORMED, "");
    } else if (reply.attributes().isEmpty()
        || reply.attributes().getFirst().type() != Attribute.MESSAGE_AUTHENTICATOR) {
      flight.end(Answer.MALFORMED, "Message-Authenticator does not come first");
    } else {
      switch (reply.code()) {
        case ACCESS_ACCEPT -> flight.end(Answer.YES, "");
        case ACCESS_REJECT -> flight.end(Answer.NO, reply.text(Attribute.REPLY_MESSAGE));
        default -> flight.end(Answer.MALFORMED, "a login ended in " + reply.code());
      }
    }
  }
}
