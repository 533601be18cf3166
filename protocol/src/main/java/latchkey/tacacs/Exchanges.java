package latchkey.tacacs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.security.MessageDigest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import latchkey.tacacs.AuthenticationReply.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The open exchanges of one connection. Each is answered when its own decision comes, so a slow one
 * holds up no other. They are counted by type, so records waiting for a disk cannot crowd out
 * commands.
 *
 * <p>A packet with sequence number 1 always opens an exchange, because some devices repeat a
 * session id.
 */
final class Exchanges {
  private static final Logger LOG = LoggerFactory.getLogger(Exchanges.class);

  static final int MAX_OPEN_PER_TYPE = 4096;
  static final long PROMPT_MS = 120_000;

  /** With the longest user name, port and remote address. */
  private static final long PROMPT_BYTES = 2048;

  private record Prompt(Dialogue.Asking asking, int nextSequence, byte[] key, long expiresMs) {}

  private record Opened(Body body, byte[] key) {}

  private final Transport transport;
  private final Runnable afterReply;

  /** Made at the first prompt, which most connections never have. A tree shrinks as they end. */
  private Map<Integer, Prompt> prompts = Collections.emptyMap();

  private final int[] deciding = new int[Header.ACCOUNTING + 1];

  /** {@code afterReply} runs after each reply that was not ready at once. */
  Exchanges(Transport transport, Runnable afterReply) {
    this.transport = transport;
    this.afterReply = afterReply;
  }

  boolean isEmpty() {
    return prompts.isEmpty()
        && deciding[Header.AUTHENTICATION] == 0
        && deciding[Header.AUTHORIZATION] == 0
        && deciding[Header.ACCOUNTING] == 0;
  }

  boolean hasPrompts() {
    return !prompts.isEmpty();
  }

  long promptBytes() {
    return prompts.size() * PROMPT_BYTES;
  }

  void dropPromptsDueBy(long monotonicMs) {
    if (hasPrompts()) {
      prompts.values().removeIf(prompt -> prompt.expiresMs() <= monotonicMs);
    }
  }

  /**
   * Takes the first packet of an exchange.
   *
   * @param alone whether the connection ends with this exchange
   * @throws MalformedPacketException if no key opens it; the device has then been told
   */
  void open(Packet packet, Client device, boolean alone) throws MalformedPacketException {
    Header header = packet.header();
    if (header.type() != Header.ACCOUNTING && hasGivenUp()) {
      return;
    }
    Opened request = openWithAny(packet, device.keys());
    Client client = device.under(request.key());
    if (alone
        && request.body() instanceof AccountingRequest record
        && client.shouldMoveOn(record)) {
      var _ = started(() -> ask(header, request, client));
      return;
    }
    await(
        header,
        request.key(),
        isFull(header.type()) ? shed(header) : started(() -> ask(header, request, client)));
  }

  /** Takes the answer to a prompt. One that comes too late or out of turn fails its login only. */
  void resume(Packet packet, Client client) throws MalformedPacketException {
    Header header = packet.header();
    if (header.type() != Header.AUTHENTICATION) {
      throw new MalformedPacketException("a packet is out of sequence");
    }
    Prompt prompt = prompts.remove(header.sessionId());
    Opened request = openWithAny(packet, prompt == null ? client.keys() : List.of(prompt.key()));
    if (!(request.body() instanceof AuthenticationContinue answer) || answer.abort()) {
      return;
    }
    if (prompt == null || prompt.nextSequence() != header.sequence()) {
      reply(header, request.key(), undecided(header, "No prompt is open."));
      return;
    }
    byte[] key = request.key();
    if (client.keys().stream().noneMatch(it -> MessageDigest.isEqual(it, key))) {
      reply(header, key, undecided(header, "Wrong key."));
      return;
    }
    Dialogue next = prompt.asking().answer(answer.typed());
    await(header, key, started(() -> proceed(header, key, next, client.under(key))));
  }

  /** If no key opens the packet, this tells the device and throws (RFC 8907 §4.5). */
  private Opened openWithAny(Packet packet, List<byte[]> keys) throws MalformedPacketException {
    for (int i = 0; i < keys.size(); i++) {
      byte[] key = keys.get(i);
      try {
        return new Opened(packet.open(key), key);
      } catch (MalformedPacketException _) {
        // The next key may fit.
      }
    }
    reply(packet.header(), keys.getFirst(), undecided(packet.header(), "Wrong key."));
    throw new MalformedPacketException("wrong key: the lengths in a packet do not add up");
  }

  /** A record is worth keeping even then. */
  private boolean hasGivenUp() {
    return transport.waitedMs() >= Deadlines.LEAST_PATIENCE_MS && transport.hasPeerClosed();
  }

  private CompletableFuture<AuthorizationReply> inTime(
      CompletableFuture<AuthorizationReply> decision, AuthorizationRequest request, Client client) {
    if (!decision.isDone()) {
      transport
          .deadlines()
          .add(transport, decision, client::outOfTime, () -> client.seemsGood(request));
    }
    return decision;
  }

  private boolean isFull(int type) {
    int waiting = type == Header.AUTHENTICATION ? prompts.size() : 0;
    return waiting + deciding[type] >= MAX_OPEN_PER_TYPE;
  }

  private static CompletableFuture<Body> shed(Header header) {
    return completedFuture(undecided(header, "Too many open requests on this connection."));
  }

  private CompletableFuture<? extends Body> ask(Header header, Opened request, Client client) {
    if (header.version() > Header.VERSION_ONE) {
      return completedFuture(undecided(header, "This minor version is not supported."));
    }
    return switch (request.body()) {
      case AuthenticationStart start ->
          proceed(
              header, request.key(), Dialogue.begin(start, client.sendsPasswordInStart()), client);
      case AuthorizationRequest authorization ->
          inTime(MandatoryArguments.authorize(authorization, client), authorization, client);
      case AccountingRequest record when record.hasValidFlags() -> client.account(record);
      default -> completedFuture(undecided(header, "The request is not valid."));
    };
  }

  private CompletableFuture<AuthenticationReply> proceed(
      Header header, byte[] key, Dialogue dialogue, Client client) {
    return switch (dialogue) {
      case Dialogue.Complete(Caller caller, String password) ->
          client.logIn(caller, password, header.sessionId());
      case Dialogue.Refused(Caller caller, String reason) -> {
        client.refusedMethod(caller, reason);
        yield completedFuture(new AuthenticationReply(Status.FAIL, reason));
      }
      case Dialogue.Asking asking -> {
        long expiresMs = transport.monotonicMs() + PROMPT_MS;
        prompts = prompts.isEmpty() ? new TreeMap<>() : prompts;
        prompts.put(header.sessionId(), new Prompt(asking, header.sequence() + 2, key, expiresMs));
        yield completedFuture(asking.prompt());
      }
    };
  }

  /** Replies exactly once, whether the decision comes, fails, throws or does not fit a packet. */
  private void await(Header header, byte[] key, CompletableFuture<? extends Body> decision) {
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

  private static CompletableFuture<? extends Body> started(
      Supplier<CompletableFuture<? extends Body>> asker) {
    try {
      return asker.get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void answer(Header header, byte[] key, CompletableFuture<? extends Body> decided) {
    try {
      reply(header, key, decided.join());
    } catch (RuntimeException e) {
      LOG.error("A TACACS+ request failed unexpectedly", e);
      reply(header, key, undecided(header, "Internal error."));
    }
  }

  private void reply(Header request, byte[] key, Body body) {
    transport.send(Packet.seal(request.next(), body, key).toBytes());
  }

  /** A command gets FAIL where the others get ERROR, because on ERROR a device may run it. */
  private static Body undecided(Header request, String message) {
    return switch (request.type()) {
      case Header.AUTHENTICATION -> new AuthenticationReply(Status.ERROR, message);
      case Header.AUTHORIZATION -> AuthorizationReply.fail(message);
      default -> new AccountingReply(AccountingReply.Status.ERROR, message);
    };
  }
}
