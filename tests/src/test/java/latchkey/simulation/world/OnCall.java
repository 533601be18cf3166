package latchkey.simulation.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import latchkey.lab.SoftSshKey;
import latchkey.model.credentials.SshKey;
import latchkey.model.credentials.SshSignature;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Principal;
import latchkey.model.policy.AdminRight;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.server.signin.EmergencySignIns;
import latchkey.server.signin.Extensions;
import latchkey.server.signin.SignIns.SignedIn;

/** The engineers' emergency requests, which are remembered apart from the ordinary history. */
public final class OnCall {
  /** A signed challenge, and the run of the server that drew it. */
  public record Proof(String user, String challenge, SshSignature signature, Server by, long run) {}

  /** One use of a proof, and the run of the server that it was sent to. */
  public record KeySignIn(Proof proof, long run, Attempt<SignedIn> attempt) {}

  /** One request to extend. */
  public record Extend(SignedIn by, Duration duration, Attempt<Extensions.Answer> attempt) {}

  /** One command of an emergency shell's. */
  public record Command(Shell shell, String text, Attempt<?> attempt) {}

  /** Only the emergency role permits it. */
  public static final String REPAIR = "reload";

  /** Only the ordinary role permits it. */
  public static final String ROUTINE = "show version";

  /** The first two may extend, and the third has only a key. */
  public static final List<String> PEOPLE = Population.ENGINEERS.subList(0, 3);

  public static final Grant GRANT =
      new Grant("night", List.of("*"), List.of("*"), "repair").forEmergencies();

  private static final SoftSshKey KEY = new SoftSshKey("on call");

  public final List<KeySignIn> signIns = new ArrayList<>();
  public final List<Extend> extensions = new ArrayList<>();
  public final List<Command> commands = new ArrayList<>();
  public final History history = new History();

  public static List<Edit> edits() {
    var edits = new ArrayList<Edit>();
    edits.add(new Edit.PutRole(new Role(GRANT.role(), 15, List.of(new Role.Rule(true, REPAIR)))));
    edits.add(new Edit.PutGrant(GRANT));
    PEOPLE.forEach(name -> edits.add(new Edit.PutPrincipal(recordOf(name))));
    return edits;
  }

  public static Principal recordOf(String name) {
    List<AdminRight> rights = mayExtend(name) ? List.of(AdminRight.EXTEND) : List.of();
    return new Principal(name, Principal.Kind.ENGINEER, List.of(), false, rights, List.of())
        .withEmergencyKeys(List.of(SshKey.parse(KEY.line())));
  }

  public static boolean mayExtend(String name) {
    return PEOPLE.subList(0, 2).contains(name);
  }

  public Attempt<Proof> prove(Server server, String user) {
    return prove(server, user, KEY);
  }

  public Attempt<Proof> prove(Server server, String user, SoftSshKey key) {
    long run = server.runs();
    return server.ask(
        broker ->
            broker
                .identities()
                .emergencySignIns()
                .challenge(user)
                .thenApply(
                    challenge -> {
                      String signed = key.sign(EmergencySignIns.NAMESPACE, challenge);
                      return new Proof(
                          user, challenge, SshSignature.parse(signed).orElseThrow(), server, run);
                    }),
        _ -> Outcome.DONE);
  }

  public Attempt<SignedIn> send(Server server, Proof proof) {
    return send(server, proof, Population.PASSWORD, "desk-" + history.nextNumber());
  }

  public Attempt<SignedIn> send(Server server, Proof proof, String password, String source) {
    var attempt =
        server.ask(
            broker ->
                broker
                    .identities()
                    .emergencySignIns()
                    .signIn(proof.user(), proof.challenge(), proof.signature(), password, source),
            _ -> Outcome.SIGNED_IN);
    signIns.add(new KeySignIn(proof, server.runs(), attempt));
    return attempt;
  }

  /** The challenge must be given. */
  public Attempt<SignedIn> signIn(Server server, String user) {
    return send(server, prove(server, user).awaitYes());
  }

  /** It must succeed. */
  public Shell logIn(Server server, SignedIn by, Device device) {
    History.Mint mint = history.mint(server, by, device);
    mint.attempt().awaitYes();
    Shell shell = history.shell(server, mint, "tty" + history.nextNumber(), Client.JUMP_HOST);
    shell.redeemAt(server).awaitYes();
    return shell;
  }

  public void run(Server server, Shell shell, String text) {
    commands.add(new Command(shell, text, shell.runAt(server, text)));
  }

  public Attempt<Extensions.Answer> extend(Server server, SignedIn by, Duration duration) {
    return extend(server, by, duration, "extend-" + history.nextNumber());
  }

  public Attempt<Extensions.Answer> extend(
      Server server, SignedIn by, Duration duration, String id) {
    var attempt =
        server.ask(
            broker ->
                broker
                    .identities()
                    .extensions()
                    .ask(by.credential(), id, duration.toMillis(), "a cut", "desk"),
            answer -> answer.waits() ? Outcome.DONE : Outcome.SAVED);
    extensions.add(new Extend(by, duration, attempt));
    return attempt;
  }
}
