package latchkey.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import latchkey.model.Prefix;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.ServicePassword;
import latchkey.model.credentials.Token;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Principal;
import latchkey.model.names.LoginName;
import latchkey.server.login.Logins;
import latchkey.tacacs.Caller;

/** A service, whose requests are remembered apart from the ordinary history. */
public final class Poller {
  /** A password, and when it expires in true time. */
  public record Password(ServicePassword secret, long expiresAtMs, JobKey.Stored stored) {}

  /** One connection to a device. */
  public record Visit(Password password, Box box, Caller caller, Attempt<?> login) {
    public boolean isFromHome() {
      return caller.remoteAddress().equals(HOME);
    }
  }

  /** One command of a visit's. */
  public record Command(Visit visit, Attempt<?> attempt) {}

  public static final String NAME = "poller";
  public static final String HOME = "192.0.2.7";
  public static final String ELSEWHERE = "198.51.100.7";

  public final List<Visit> visits = new ArrayList<>();
  public final List<Command> commands = new ArrayList<>();
  private final World world;
  private final History history = new History();
  private long advisedNumber;

  public Poller(World world) {
    this.world = world;
  }

  public Password newPassword(long lifetimeMs) {
    var secret = ServicePassword.generate(NAME, world.scheduler().random());
    return new Password(
        secret,
        world.scheduler().nowMs() + lifetimeMs,
        secret.stored().expiringAt(world.scheduler().wallMs() + lifetimeMs));
  }

  /** Its record, with just these passwords. */
  public static List<Edit> having(Password... passwords) {
    return List.of(
        new Edit.PutPrincipal(
            Principal.service(NAME, List.of(), List.of(Prefix.parse("192.0.2.0/24")))),
        new Edit.PutKeys(NAME, List.of(passwords).stream().map(Password::stored).toList()));
  }

  /** Always at one port, so that every visit to a device could share a line. */
  public Visit logIn(Server server, Password password, Device device, String from) {
    String name = password.secret().loginName().textOn(device.platform());
    return logIn(server, password, device, new Caller(name, "tty1", from));
  }

  public Visit logIn(Server server, Password password, Device device, Caller caller) {
    Box box = history.box(device);
    byte[] id = Long.toString(history.nextNumber()).getBytes(UTF_8);
    Token typed = password.secret().secret();
    var login =
        server.ask(
            box,
            box.nextSource(),
            caller,
            (broker, asker) -> broker.serviceLogins().logIn(asker, typed, id, Logins.Offer.NOTHING),
            answer -> {
              advisedNumber = answer.freeNumber();
              return answer.refusal().map(Outcome::of).orElse(Outcome.ACCEPTED);
            });
    visits.add(new Visit(password, box, caller, login));
    return visits.getLast();
  }

  /** The name that the last answer to a login gave. */
  public LoginName advised() {
    return new LoginName(NAME, advisedNumber);
  }

  /** On Linux it is a look-up. */
  public Attempt<?> exec(Server server, Device device, Caller caller) {
    Box box = history.box(device);
    return server.ask(
        box,
        box.nextSource(),
        caller,
        (broker, asker) -> broker.authorizer().exec(asker),
        Shell::outcomeOf);
  }

  public Attempt<?> run(Server server, Visit visit) {
    var attempt =
        server.ask(
            visit.box(),
            visit.box().nextSource(),
            visit.caller(),
            (broker, asker) -> broker.authorizer().command(asker, "show version"),
            Shell::outcomeOf);
    commands.add(new Command(visit, attempt));
    return attempt;
  }
}
