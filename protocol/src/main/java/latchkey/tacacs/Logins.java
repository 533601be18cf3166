package latchkey.tacacs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.security.MessageDigest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import latchkey.tacacs.AuthenticationReply.Status;
import org.jspecify.annotations.Nullable;

/** The logins of one connection, which alone among its exchanges may take several packets. */
final class Logins {
  static final long PROMPT_MS = 120_000;

  /** With the longest user name, port and remote address. */
  private static final long PROMPT_BYTES = 2048;

  /** A relayed login counts as at a prompt from its start, since any reply may be one. */
  private record Prompt(
      Dialogue.Asking asking,
      int nextSequence,
      byte[] key,
      long expiresMs,
      @Nullable Relayed relayed) {
    void end() {
      if (relayed != null) {
        relayed.login.close();
      }
    }
  }

  private static final class Relayed {
    final Relay.Login login;
    final Dialogue.@Nullable Objection objection;

    /** Whether the other server's last prompt was for the user. */
    boolean wantsAName;

    Relayed(Relay relay, Dialogue.@Nullable Objection objection) {
      this.objection = objection;
      login = relay.logIn(objection == null ? null : objection.method());
    }
  }

  private final Exchanges exchanges;
  private final Transport transport;

  /** Made at the first prompt, which most connections never have. A tree shrinks as they end. */
  private Map<Integer, Prompt> prompts = Collections.emptyMap();

  /** The map's size, which every packet needs, though few need the map. */
  private int openPrompts;

  Logins(Exchanges exchanges, Transport transport) {
    this.exchanges = exchanges;
    this.transport = transport;
  }

  int prompts() {
    return openPrompts;
  }

  long promptBytes() {
    return openPrompts * PROMPT_BYTES;
  }

  void dropPromptsDueBy(long monotonicMs) {
    if (openPrompts > 0) {
      Predicate<Prompt> isDue = prompt -> prompt.expiresMs() <= monotonicMs;
      prompts.values().stream().filter(isDue).forEach(Prompt::end);
      prompts.values().removeIf(isDue);
      openPrompts = prompts.size();
    }
  }

  /** Takes the first packet of a login. */
  void open(Packet packet, Packet.Opened request, Client client) {
    exchanges.await(packet.header(), request.key(), started(() -> begin(packet, request, client)));
  }

  private CompletableFuture<? extends Body> begin(
      Packet packet, Packet.Opened request, Client client) {
    Header header = packet.header();
    byte[] key = request.key();
    var start = (AuthenticationStart) request.body();
    Relay relay = client.relay();
    return relay != null && !asksForAUser(start) && relay.mayPassOn(start.caller(), start.data())
        ? passOn(
            header,
            key,
            start.caller(),
            new Relayed(relay, Dialogue.objection(start)),
            Verbatim.of(packet, key, start))
        : proceed(header, key, Dialogue.begin(start, client.sendsPasswordInStart()), client, 0);
  }

  /** Takes the answer to a prompt. One that comes too late or out of turn fails its login only. */
  void resume(Packet packet, Client client) throws MalformedPacketException {
    Header header = packet.header();
    if (header.type() != Header.AUTHENTICATION) {
      throw new MalformedPacketException("a packet is out of sequence");
    }
    Prompt prompt = prompts.remove(header.sessionId());
    openPrompts = prompts.size();
    boolean passedOn = false;
    try {
      passedOn = resume(packet, client, prompt);
    } finally {
      if (prompt != null && !passedOn) {
        prompt.end();
      }
    }
  }

  /** Returns whether the answer went on to another server. */
  private boolean resume(Packet packet, Client client, @Nullable Prompt prompt)
      throws MalformedPacketException {
    Header header = packet.header();
    List<byte[]> keys = prompt == null ? client.keys() : List.of(prompt.key());
    Packet.Opened request = packet.openWithAny(keys);
    if (request == null) {
      throw exchanges.wrongKey(header, keys.getFirst());
    }
    if (!(request.body() instanceof AuthenticationContinue answer) || answer.abort()) {
      return false;
    }
    if (prompt == null || prompt.nextSequence() != header.sequence()) {
      exchanges.refuse(header, request.key(), "No prompt is open.");
      return false;
    }
    byte[] key = request.key();
    if (client.keys().stream().noneMatch(it -> MessageDigest.isEqual(it, key))) {
      exchanges.refuse(header, key, "Wrong key.");
      return false;
    }
    Relay relay = client.relay();
    Relayed relayed = prompt.relayed();
    Dialogue next = prompt.asking().answer(answer.typed());
    boolean isAName = relayed != null && relayed.wantsAName;
    Caller caller =
        isAName && next instanceof Dialogue.Asking named
            ? named.caller()
            : prompt.asking().caller();
    if (relayed != null
        && relay != null
        && !(isAName && next instanceof Dialogue.Refused)
        && relay.mayPassOn(caller, answer.typed())) {
      exchanges.await(
          header,
          key,
          started(() -> passOn(header, key, caller, relayed, Verbatim.of(packet, key, answer))));
      return true;
    }
    Dialogue ours =
        relayed == null || relayed.objection == null
            ? next
            : new Dialogue.Refused(caller, relayed.objection.reason());
    long promptedMsAgo = Math.max(1, transport.monotonicMs() + PROMPT_MS - prompt.expiresMs());
    exchanges.await(
        header, key, started(() -> proceed(header, key, ours, client.under(key), promptedMsAgo)));
    return false;
  }

  /** Until it has a name, nobody knows whose login it is. */
  private static boolean asksForAUser(AuthenticationStart start) {
    return start.caller().user().isEmpty()
        && Dialogue.begin(start, false) instanceof Dialogue.Asking;
  }

  private CompletableFuture<Body> passOn(
      Header header, byte[] key, Caller caller, Relayed relayed, Verbatim request) {
    Prompt prompt = openPrompt(header, key, new Dialogue.Asking(caller, 1), relayed);
    return relayed
        .login
        .send(caller, request)
        .whenCompleteAsync(
            (reply, _) -> {
              relayed.wantsAName = reply instanceof Verbatim it && it.is(Status.GET_USER);
              if (!relayed.wantsAName && !(reply instanceof Verbatim theirs && theirs.isPrompt())) {
                prompts.remove(header.sessionId(), prompt);
                openPrompts = prompts.size();
                relayed.login.close();
              }
            },
            transport);
  }

  private Prompt openPrompt(
      Header header, byte[] key, Dialogue.Asking asking, @Nullable Relayed relayed) {
    var prompt =
        new Prompt(
            asking, header.sequence() + 2, key, transport.monotonicMs() + PROMPT_MS, relayed);
    prompts = prompts.isEmpty() ? new TreeMap<>() : prompts;
    Prompt replaced = prompts.put(header.sessionId(), prompt);
    openPrompts = prompts.size();
    if (replaced != null) {
      replaced.end();
    }
    return prompt;
  }

  private CompletableFuture<? extends Body> proceed(
      Header header, byte[] key, Dialogue dialogue, Client client, long promptedMsAgo) {
    return switch (dialogue) {
      case Dialogue.Complete(Caller caller, String password) ->
          client.logIn(caller, password, header.sessionId(), promptedMsAgo);
      case Dialogue.Refused(Caller caller, String reason) -> {
        client.refusedMethod(caller, reason);
        yield completedFuture(new AuthenticationReply(Status.FAIL, reason));
      }
      case Dialogue.Asking asking -> {
        Relay relay = client.relay();
        Caller caller = asking.caller();
        if (relay != null && !caller.user().isEmpty() && relay.mayPassOn(caller, "")) {
          yield passOn(
              header,
              key,
              caller,
              new Relayed(relay, null),
              Verbatim.of(AuthenticationStart.ascii(caller, "")));
        }
        openPrompt(header, key, asking, null);
        yield completedFuture(asking.prompt());
      }
    };
  }

  private static CompletableFuture<? extends Body> started(
      Supplier<CompletableFuture<? extends Body>> asker) {
    try {
      return asker.get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
