package latchkey.server.device;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.commands.ArgumentLists;
import latchkey.model.estate.Device;
import latchkey.model.platforms.PlatformProfile;
import latchkey.model.platforms.Wording;
import latchkey.model.policy.Rights;
import latchkey.server.Intake;
import latchkey.server.decide.Asker;
import latchkey.server.decide.Authorization;
import latchkey.server.device.Editions.Edition;
import latchkey.server.login.Logins;
import latchkey.tacacs.AuthenticationReply;
import latchkey.tacacs.AuthenticationReply.Status;
import latchkey.tacacs.AuthorizationReply;
import latchkey.tacacs.Caller;
import latchkey.tacacs.Client;
import latchkey.tacacs.Receipt;
import latchkey.tacacs.Relay;
import latchkey.tacacs.Request;
import latchkey.tacacs.Text;
import org.jspecify.annotations.Nullable;

/** Answers one device's TACACS+ requests from the broker. */
final class TacacsDevice extends KnownDevice implements Client {
  private static final AuthenticationReply PASS = new AuthenticationReply(Status.PASS, "");

  /** Every prompt permit shares it. */
  private static final CompletableFuture<AuthorizationReply> PERMITTED =
      completedFuture(AuthorizationReply.PERMITTED);

  private final Port port;
  private final Wording wording;
  private final boolean mayAskAboutCommands;
  private final @Nullable UpstreamRelay relay;

  /** During a rotation, the device under each of its keys. */
  private final List<TacacsDevice> underOneKey;

  /** The last edition that was found to have this record at this address. */
  private volatile Edition foundIn;

  TacacsDevice(
      Port port,
      Device device,
      PlatformProfile profile,
      Prefix address,
      List<byte[]> keys,
      Edition foundIn) {
    super(port, device, profile, address, keys);
    this.port = port;
    this.wording = profile.wording();
    mayAskAboutCommands = device.platform().mayAskAboutCommands();
    this.foundIn = foundIn;
    relay =
        device.hasAnUpstream()
            ? new UpstreamRelay(this, address, port.serversOf(device.upstream()))
            : null;
    underOneKey =
        keys.size() == 1
            ? List.of()
            : keys.stream().map(key -> new TacacsDevice(this, key)).toList();
  }

  private TacacsDevice(TacacsDevice same, byte[] key) {
    super(same, key);
    port = same.port;
    wording = same.wording;
    mayAskAboutCommands = same.mayAskAboutCommands;
    underOneKey = List.of();
    foundIn = same.foundIn;
    relay =
        same.relay == null ? null : new UpstreamRelay(this, same.relay.box(), same.relay.servers());
  }

  @Override
  public @Nullable Relay relay() {
    return relay;
  }

  @Override
  public Client under(byte[] key) {
    for (int i = 0; i < underOneKey.size(); i++) {
      if (MessageDigest.isEqual(keys().get(i), key)) {
        return underOneKey.get(i);
      }
    }
    return underOneKey.isEmpty() ? this : new TacacsDevice(this, key);
  }

  @Override
  void foundAgainIn(Edition edition) {
    foundIn = edition;
  }

  @Override
  public boolean isCurrent() {
    return foundIn.equals(port.editions().of(broker.knowledge().estate()));
  }

  @Override
  public boolean sendsPasswordInStart() {
    return wording.passwordInStart();
  }

  @Override
  public CompletableFuture<AuthenticationReply> logIn(
      Caller caller, String password, int sessionId, long promptedMsAgo) {
    var exchange = new Asker.Exchange(sessionId, promptedMsAgo);
    return logIn(asker(caller).in(exchange), password, sessionId);
  }

  private CompletableFuture<AuthenticationReply> logIn(
      Asker asker, String password, int sessionId) {
    byte[] protocolId = ByteBuffer.allocate(Integer.BYTES).putInt(sessionId).array();

    return redeem(asker, password, protocolId, Logins.Offer.NOTHING)
        .thenApply(
            it ->
                it.refusal()
                    .map(why -> new AuthenticationReply(Status.FAIL, explain(why, asker, it)))
                    .orElse(PASS))
        .exceptionally(
            failure -> new AuthenticationReply(Status.ERROR, Refused.reasonOf(failure).message()));
  }

  @Override
  public void refusedMethod(Caller caller, String reason) {
    auditUnsupported("redeem", asker(caller), reason);
  }

  @Override
  public CompletableFuture<AuthorizationReply> authorize(Request request) {
    Shell shell = port.shells().of(this, request);
    Asker asker = shell.asker;
    String objection = objectionTo(request);
    if (objection != null) {
      auditUnsupported("authorize", asker, String.join(" ", request.arguments().all()));
      return completedFuture(AuthorizationReply.fail(objection));
    }
    if (request.command().isEmpty()) {
      return reply(
          broker.authorizer().exec(asker.in(new Asker.Exchange(request.sessionId(), 0))),
          rights -> AuthorizationReply.pass(replies.tacacs(rights)));
    }
    CharSequence command = commandIn(request);
    return switch (broker.authorizer().commandIfCached(asker, shell, command)) {
      case Authorization.Permit _ -> PERMITTED;
      case Authorization.Deny(Refusal reason) -> completedFuture(refusal(reason));
      case null ->
          reply(
              broker.authorizer().command(asker, command.toString()),
              _ -> AuthorizationReply.PERMITTED);
    };
  }

  /** Its own decision is on its way to the audit log, so this one is not recorded. */
  @Override
  public @Nullable AuthorizationReply promptPermit(Request request) {
    return isCurrent()
            && objectionTo(request) == null
            && !request.command().isEmpty()
            && broker
                .authorizer()
                .isPermittedByTheCache(asker(request), commandIn(request).toString())
        ? AuthorizationReply.PERMITTED
        : null;
  }

  @Override
  public boolean seemsGood(Request request) {
    String command = commandIn(request).toString();
    return broker.authorizer().seemsGood(asker(request), command.isEmpty() ? null : command);
  }

  /** Why no policy could permit this; or null. */
  @Nullable String objectionTo(Request request) {
    if (!wording.authorizes(request.first("service"))
        || !request.allOf("service", wording, Wording::authorizes)) {
      return "Only shells and their commands are authorized.";
    }
    return request.command().isEmpty() || mayAskAboutCommands
        ? null
        : "This device's platform has 'line: unasked', but it asks about commands.";
  }

  /** It is lent for as long as the request is. */
  CharSequence commandIn(Request request) {
    Text joined = request.command();
    return joined.isEmpty() || !profile.grammar().sendsArgumentLists()
        ? joined.letters()
        : ArgumentLists.spell(request.words());
  }

  @Override
  public AuthorizationReply outOfTime() {
    return refusal(Refusal.OVERLOADED);
  }

  @Override
  public void account(Request record, Receipt receipt) {
    Shell shell = port.shells().of(this, record);
    if (record.bytes() > Intake.ORDINARY_CHARACTERS || Activity.isOnlyAWatchdog(record)) {
      var _ =
          keep(shell.inRecords(), Activity.of(record, wording))
              .whenComplete((_, failure) -> receipt.give(Clerk.replyFor(failure == null)));
      return;
    }
    Activity.Kind kind = Activity.kindOf(record, wording);
    port.clerkOn(receipt.thread())
        .record(kind, shell, record.command(), record.details(), profile.grammar(), receipt);
    if (kind == Activity.Kind.START || kind == Activity.Kind.STOP) {
      report(shell.inRecords(), Activity.of(record, wording));
    }
    if (kind == Activity.Kind.STOP) {
      port.shells().forget(this, record);
    }
  }

  /** No user waits for a command's record, and no listing depends on it. */
  @Override
  public boolean shouldMoveOn(Request record) {
    return broker.spreading().isCrowded()
        && broker
            .spreading()
            .sendsOn(device, () -> Activity.kindOf(record, wording) == Activity.Kind.COMMAND);
  }

  private CompletableFuture<AuthorizationReply> reply(
      CompletableFuture<Authorization> decision, Function<Rights, AuthorizationReply> permit) {
    return decision.isDone() && !decision.isCompletedExceptionally()
        ? completedFuture(reply(decision.join(), permit))
        : metrics.authorization.time(
            () ->
                decision
                    .exceptionally(failure -> new Authorization.Deny(Refused.reasonOf(failure)))
                    .thenApply(authorization -> reply(authorization, permit)));
  }

  private AuthorizationReply reply(
      Authorization authorization, Function<Rights, AuthorizationReply> permit) {
    return switch (authorization) {
      case Authorization.Permit(Rights rights) -> permit.apply(rights);
      case Authorization.Deny(Refusal reason) -> refusal(reason);
    };
  }

  AuthorizationReply refusal(Refusal reason) {
    return refusal(reason.undecided(), reason.message());
  }

  /** ERROR sends a device to its next server, but makes one with a fallback run the command. */
  AuthorizationReply refusal(boolean undecided, String message) {
    return undecided && broker.authorizer().hasNoFallback(device)
        ? AuthorizationReply.error(message)
        : AuthorizationReply.fail(message);
  }

  Asker asker(Request request) {
    return port.shells().of(this, request).asker;
  }

  Asker asker(Caller caller) {
    return asker(caller.user(), caller.port(), caller.remoteAddress(), false);
  }
}
