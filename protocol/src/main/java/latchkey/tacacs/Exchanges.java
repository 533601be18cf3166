package latchkey.tacacs;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import latchkey.tacacs.AuthenticationReply.Status;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The open exchanges of one connection. Each is answered when its own decision comes, so a slow one
 * holds up no other. They are counted by type, so records waiting for a disk cannot crowd out
 * commands.
 *
 * <p>A packet with sequence number 1 always opens an exchange, because some devices repeat a
 * session id. A packet's body is what remains in the buffer that comes with its header.
 */
final class Exchanges {
  private static final Logger LOG = LoggerFactory.getLogger(Exchanges.class);

  static final int MAX_OPEN_PER_TYPE = 4096;

  private static final String INTERNAL_ERROR = "Internal error.";

  private final Transport transport;
  private final Supplier<List<byte[]>> formerKeys;
  private final Runnable afterReply;
  private final Logins logins;
  private final int[] deciding = new int[Header.ACCOUNTING + 1];

  /** {@code afterReply} runs after each reply that was not ready at once. */
  Exchanges(Transport transport, Supplier<List<byte[]>> formerKeys, Runnable afterReply) {
    this.formerKeys = formerKeys;
    this.transport = transport;
    this.afterReply = afterReply;
    logins = new Logins(this, transport);
  }

  boolean isEmpty() {
    return logins.prompts() == 0
        && deciding[Header.AUTHENTICATION] == 0
        && deciding[Header.AUTHORIZATION] == 0
        && deciding[Header.ACCOUNTING] == 0;
  }

  Logins logins() {
    return logins;
  }

  /**
   * Takes the first packet of an exchange.
   *
   * @param alone whether the connection ends with this exchange
   * @param newest whether no bytes have come after it
   * @throws MalformedPacketException if no key opens it; the device has then been told
   */
  void open(Header header, ByteBuffer body, Client device, boolean alone, boolean newest)
      throws MalformedPacketException {
    if (header.type() != Header.ACCOUNTING && hasGivenUp()) {
      return;
    }
    List<byte[]> keys = device.keys();
    if (header.type() == Header.AUTHENTICATION) {
      Packet packet = Packet.of(header, body);
      Packet.Opened login = packet.openWithAny(keys);
      if (login != null) {
        if (!turnsAway(header, login.key(), logins.prompts())) {
          logins.open(packet, login, device.under(login.key()));
        }
        return;
      }
    } else {
      Request request = Request.ofThread();
      for (int i = 0; i < keys.size(); i++) {
        byte[] key = keys.get(i);
        if (request.open(header, body, key)) {
          serve(header, body, key, request, device.under(key), alone, newest);
          return;
        }
      }
    }
    if (!refuseUnderAFormerKey(Packet.of(header, body), "This secret is no longer the device's.")) {
      throw wrongKey(header, keys.getFirst());
    }
  }

  /** A box that has lost its record may still have shells, and would run them on silence. */
  boolean refuseUnderAFormerKey(Packet packet, String message) {
    Packet.Opened request = packet.openWithAny(formerKeys.get());
    if (request != null) {
      refuse(packet.header(), request.key(), message);
    }
    return request != null;
  }

  /** Tells the device that no key opens its packet (RFC 8907 §4.5). */
  MalformedPacketException wrongKey(Header header, byte[] key) {
    refuse(header, key, "Wrong key.");
    return new MalformedPacketException(
        "wrong key: the lengths in a packet do not add up, or it has spare bytes that are not zeros");
  }

  /** A record is worth keeping even then. */
  private boolean hasGivenUp() {
    return transport.waitedMs() >= Deadlines.LEAST_PATIENCE_MS && transport.hasPeerClosed();
  }

  /** Refuses what no client should be asked about, and says whether it has. */
  private boolean turnsAway(Header header, byte[] key, int alsoOpen) {
    if (alsoOpen + deciding[header.type()] >= MAX_OPEN_PER_TYPE) {
      refuse(header, key, "Too many open requests on this connection.");
    } else if (header.version() > Header.VERSION_ONE) {
      refuse(header, key, "This minor version is not supported.");
    } else {
      return false;
    }
    return true;
  }

  private void serve(
      Header header,
      ByteBuffer body,
      byte[] key,
      Request request,
      Client client,
      boolean alone,
      boolean newest) {
    if (turnsAway(header, key, 0)) {
      return;
    }
    if (header.type() == Header.AUTHORIZATION) {
      await(header, key, authorize(header, body, key, request, client, newest));
    } else if (AccountingRequest.areValid(request.flags())) {
      account(header, body, key, request, client, alone);
    } else {
      refuse(header, key, "The request is not valid.");
    }
  }

  private CompletableFuture<AuthorizationReply> authorize(
      Header header, ByteBuffer body, byte[] key, Request request, Client client, boolean newest) {
    try {
      Relay relay = client.relay();
      boolean isRelayed = relay != null && relay.takes(request.caller().user());
      CompletableFuture<AuthorizationReply> decision =
          relay != null && isRelayed
              ? relay.authorize(request.copy(), forAnotherServer(header, body, key, request, relay))
              : MandatoryArguments.authorize(request, client);
      if (!decision.isDone()) {
        Request kept = request.copy();
        transport
            .deadlines()
            .add(
                transport,
                newest,
                decision,
                () ->
                    isRelayed
                        ? client.outOfTime()
                        : orElse(
                            () -> MandatoryArguments.atTheDeadline(kept, client),
                            client::outOfTime),
                () -> orElse(() -> client.seemsGood(kept), () -> false));
      }
      return decision;
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * A deadline judges a request outside its exchange, where a failure would stop the process. The
   * request's own decision meets the same failure, and reports it.
   */
  private static <T> T orElse(Supplier<T> judgement, Supplier<T> denial) {
    try {
      return judgement.get();
    } catch (RuntimeException _) {
      return denial.get();
    }
  }

  private void account(
      Header header, ByteBuffer body, byte[] key, Request request, Client client, boolean alone) {
    var receipt = new OwedReceipt(header, key);
    try {
      if (alone && client.shouldMoveOn(request)) {
        receipt.withhold();
      }
      Relay relay = client.relay();
      if (relay != null) {
        relay.copy(forAnotherServer(header, body, key, request, relay));
      }
      client.account(request, receipt);
    } catch (RuntimeException e) {
      LOG.error("A TACACS+ request failed unexpectedly", e);
      receipt.give(new AccountingReply(AccountingReply.Status.ERROR, INTERNAL_ERROR));
    }
  }

  private static Verbatim forAnotherServer(
      Header header, ByteBuffer body, byte[] key, Request request, Relay relay) {
    return Verbatim.of(Packet.of(header, body), key, request.decoded()).masked(relay::masked);
  }

  /** Replies exactly once, whether the decision comes, fails or does not fit a packet. */
  void await(Header header, byte[] key, CompletableFuture<? extends Body> decision) {
    if (decision.isDone()) {
      answer(header, key, decision);
      return;
    }
    deciding[header.type()]++;
    decision.whenCompleteAsync(
        (_, _) -> {
          deciding[header.type()]--;
          answer(header, key, decision);
          afterReply.run();
        },
        transport);
  }

  private void answer(Header header, byte[] key, CompletableFuture<? extends Body> decided) {
    try {
      ReplyWriter.send(header, decided.join(), key, transport);
    } catch (RuntimeException e) {
      LOG.error("A TACACS+ request failed unexpectedly", e);
      refuse(header, key, INTERNAL_ERROR);
    }
  }

  void refuse(Header request, byte[] key, String message) {
    ReplyWriter.send(request, undecided(request, message), key, transport);
  }

  /** A command gets FAIL where the others get ERROR, because on ERROR a device may run it. */
  static Body undecided(Header request, String message) {
    return switch (request.type()) {
      case Header.AUTHENTICATION -> new AuthenticationReply(Status.ERROR, message);
      case Header.AUTHORIZATION -> AuthorizationReply.fail(message);
      default -> new AccountingReply(AccountingReply.Status.ERROR, message);
    };
  }

  /** It is also the task that sends the reply. */
  private final class OwedReceipt implements Receipt, Runnable {
    private final Header header;

    /** Null once nothing is owed. The connection may be another device's by then. */
    private byte @Nullable [] key;

    private @Nullable AccountingReply reply;

    OwedReceipt(Header header, byte[] key) {
      this.header = header;
      this.key = key;
      deciding[Header.ACCOUNTING]++;
    }

    void withhold() {
      key = null;
      deciding[Header.ACCOUNTING]--;
    }

    @Override
    public Executor thread() {
      return transport.thread();
    }

    @Override
    public void give(AccountingReply given) {
      if (key != null && reply == null) {
        reply = given;
        transport.defer(this);
      }
    }

    @Override
    public void run() {
      deciding[Header.ACCOUNTING]--;
      ReplyWriter.send(header, requireNonNull(reply), requireNonNull(key), transport);
      afterReply.run();
    }
  }
}
