package latchkey.tacacs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.InetAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** An inventory of one device, which accepts the password "right" and remembers what it saw. */
final class FakeDevice implements Clients, Client {
  static final InetAddress ADDRESS = InetAddress.ofLiteral("127.1.0.1");
  static final InetAddress BALANCER = InetAddress.ofLiteral("127.2.0.1");
  static final InetAddress STRANGER = InetAddress.ofLiteral("127.3.0.1");
  static final byte[] KEY = "the current key".getBytes(UTF_8);
  static final byte[] OTHER_KEY = "another key".getBytes(UTF_8);
  static final Caller ALICE = new Caller("alice", "tty1", "192.0.2.9");
  static final AuthorizationRequest SHOW =
      new AuthorizationRequest(ALICE, Arguments.of("service=shell", "cmd=show"));
  static final AuthorizationReply PERMIT = AuthorizationReply.pass(Arguments.NONE);
  static final AccountingRequest STOP =
      new AccountingRequest(AccountingRequest.STOP, ALICE, Arguments.of("task_id=7"));

  final List<String> complaints = new CopyOnWriteArrayList<>();
  final List<String> logins = new CopyOnWriteArrayList<>();
  final Queue<AccountingRequest> records = new ConcurrentLinkedQueue<>();
  final CompletableFuture<AccountingReply> disk = new CompletableFuture<>();
  List<byte[]> keys = List.of(KEY);
  boolean seemsGood;
  boolean failsToJudge;
  List<byte[]> formerKeys = List.of();
  boolean passwordInStart;
  boolean removed;
  boolean movesOn;

  AuthorizationReply promptPermit;
  Supplier<CompletableFuture<AuthorizationReply>> decision = () -> completedFuture(PERMIT);

  @Override
  public Client at(InetAddress address) {
    return address.equals(ADDRESS) && !removed ? this : null;
  }

  @Override
  public boolean isCurrent() {
    return !removed;
  }

  @Override
  public boolean isBalancer(InetAddress sender) {
    return sender.equals(BALANCER);
  }

  @Override
  public List<byte[]> formerKeysAt(InetAddress address) {
    return formerKeys;
  }

  @Override
  public boolean seemsGood(Request request) {
    if (failsToJudge) {
      throw new IllegalArgumentException("That is no principal's name.");
    }
    return seemsGood;
  }

  @Override
  public AuthorizationReply promptPermit(Request request) {
    return promptPermit;
  }

  @Override
  public AuthorizationReply outOfTime() {
    return AuthorizationReply.fail("Out of time.");
  }

  @Override
  public void complain(InetAddress sender, String problem) {
    complaints.add(problem);
  }

  @Override
  public List<byte[]> keys() {
    return keys;
  }

  @Override
  public boolean sendsPasswordInStart() {
    return passwordInStart;
  }

  @Override
  public CompletableFuture<AuthenticationReply> logIn(
      Caller caller, String password, int id, long promptedMsAgo) {
    logins.add(caller.user() + "/" + password + "/" + id);
    var status =
        password.equals("right")
            ? AuthenticationReply.Status.PASS
            : AuthenticationReply.Status.FAIL;
    return completedFuture(new AuthenticationReply(status, ""));
  }

  @Override
  public void refusedMethod(Caller caller, String reason) {
    complaints.add(reason);
  }

  @Override
  public CompletableFuture<AuthorizationReply> authorize(Request request) {
    return decision.get();
  }

  @Override
  public void account(Request request, Receipt receipt) {
    records.add((AccountingRequest) request.decoded());
    disk.whenComplete(
        (reply, _) ->
            receipt.give(
                reply != null ? reply : new AccountingReply(AccountingReply.Status.ERROR, "")));
  }

  @Override
  public boolean shouldMoveOn(Request request) {
    return movesOn;
  }
}
