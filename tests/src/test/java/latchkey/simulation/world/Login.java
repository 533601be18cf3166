package latchkey.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import latchkey.model.names.LoginName;
import latchkey.server.decide.Asker;
import latchkey.server.login.Logins;
import latchkey.store.tokens.Redemption;
import latchkey.tacacs.Caller;

/** One request of a box to redeem a token, its copies, and the shells that it may carry. */
public final class Login {
  /** A Service-Type attribute (RFC 2865, section 5.6). */
  private static final byte[] ADMINISTRATIVE_SERVICE = {6, 6, 0, 0, 0, 6};

  public final List<Attempt<Redemption>> copies = new ArrayList<>();
  public final List<Shell> shells = new ArrayList<>();

  private final History.Mint mint;
  private final Box box;
  private final Caller caller;
  private final long number;

  /** A copy comes from the same address, even if the box has another by then. */
  private final InetAddress source;

  Login(History.Mint mint, Box box, Caller caller, long number) {
    this.mint = mint;
    this.box = box;
    this.caller = caller;
    this.number = number;
    source = box.nextSource();
  }

  public History.Mint mint() {
    return mint;
  }

  public Box box() {
    return box;
  }

  /** The name that was typed, the port and the remote address. */
  public Caller caller() {
    return caller;
  }

  public String principal() {
    return mint.signIn().principal();
  }

  /** The name that was typed, in the usual spelling. Every spelling names the same lines. */
  public String name() {
    return inTheUsualSpelling(caller.user());
  }

  private static String inTheUsualSpelling(String typed) {
    return typed.startsWith("_") ? typed.substring(1).replace('.', '+') : typed;
  }

  public boolean hasThePlainName() {
    return caller.user().equals(principal());
  }

  public boolean hasTheOfferedName() {
    return name().equals(inTheUsualSpelling(mint.attempt().value().user()));
  }

  public boolean hasASignInName() {
    return LoginName.parse(name()).isOfASignIn();
  }

  /** As that was at its mint. While a notice retires it, a mint gives a sign-in name for it. */
  public boolean hasTheStandingName() {
    return !mint.isStoodIn()
        && !hasASignInName()
        && name().equals(inTheUsualSpelling(mint.attempt().value().standingUser()));
  }

  /** When the first decision was heard, or NEVER. */
  public long decidedMs() {
    long firstMs = Shell.NEVER;
    for (Attempt<Redemption> copy : copies) {
      firstMs = copy.outcome().isDecided() ? Math.min(firstMs, copy.endedMs()) : firstMs;
    }
    return firstMs;
  }

  /** The copy whose decision was heard first, or null. */
  public Attempt<Redemption> firstDecided() {
    return copies.stream()
        .filter(copy -> copy.outcome().isDecided())
        .min(Comparator.comparingLong(Attempt::endedMs))
        .orElse(null);
  }

  /** Nothing was decided before this. */
  public long firstSentMs() {
    return copies.stream().mapToLong(Attempt::beganMs).min().orElse(Long.MAX_VALUE);
  }

  public Attempt<Redemption> redeemAt(Server server) {
    return redeemAt(server, UnaryOperator.identity(), Logins.Offer.NOTHING);
  }

  /** As the answer to a prompt that the server has just sent. */
  public Attempt<Redemption> redeemOnAPromptAt(Server server) {
    return redeemAt(server, it -> it.in(new Asker.Exchange(0, 1)), Logins.Offer.NOTHING);
  }

  public Attempt<Redemption> redeemOverRadiusAt(Server server) {
    return redeemAt(
        server,
        it ->
            Asker.of(
                it.line().loginName(), it.device(), it.address(), it.user(), it.port(), "", true),
        (_, _, _) -> ADMINISTRATIVE_SERVICE);
  }

  private Attempt<Redemption> redeemAt(
      Server server, UnaryOperator<Asker> naming, Logins.Offer offer) {
    String token = mint.attempt().value().token().text();
    byte[] sessionId = Long.toString(number).getBytes(UTF_8);
    copies.add(
        server.ask(
            box,
            source,
            caller,
            (broker, asker) -> broker.logins().redeem(naming.apply(asker), token, sessionId, offer),
            redemption -> redemption.refusal().map(Outcome::of).orElse(Outcome.ACCEPTED)));
    return copies.getLast().from(source);
  }

  @Override
  public String toString() {
    return "login %d on %s as %s, of %s at epoch %d"
        .formatted(number, box, caller, mint.attempt().value().id(), mint.signIn().epoch());
  }
}
