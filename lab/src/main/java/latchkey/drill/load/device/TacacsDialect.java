package latchkey.drill.load.device;

import static latchkey.tacacs.AccountingRequest.START;
import static latchkey.tacacs.AccountingRequest.STOP;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Exchange.Kind;
import latchkey.drill.history.Session.Protocol;
import latchkey.drill.load.device.TacacsConnection.Conversation;
import latchkey.drill.load.plan.Stage;
import latchkey.tacacs.AccountingReply;
import latchkey.tacacs.AccountingRequest;
import latchkey.tacacs.Arguments;
import latchkey.tacacs.AuthenticationContinue;
import latchkey.tacacs.AuthenticationReply;
import latchkey.tacacs.AuthenticationStart;
import latchkey.tacacs.AuthorizationReply;
import latchkey.tacacs.AuthorizationRequest;
import latchkey.tacacs.Body;
import latchkey.tacacs.Caller;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/** A session's requests in TACACS+, as its platform words them. */
final class TacacsDialect implements Dialect {
  private final Network network;
  private final Phrasebook phrasebook;
  private final RandomGenerator random;
  private final Login login;
  private final Profile profile;
  private final Caller atLogin;
  private final Caller caller;

  /** A Linux command need not name the address that its login came from. */
  private final Caller commander;

  private final boolean namesItsLogout;

  /** What tells this shell's records from others'. Junos numbers each shell's tasks from 1. */
  private final String task;

  private long startS;

  TacacsDialect(Network network, Phrasebook phrasebook, Stage stage, Login login) {
    this.network = network;
    this.phrasebook = phrasebook;
    this.random = stage.random();
    this.login = login;
    profile = login.device().profile;
    atLogin = new Caller(login.user(), profile.loginPort(login.terminal()), login.remoteAddress());
    caller = new Caller(login.user(), profile.port(login.terminal()), login.remoteAddress());
    // Releases before this feature know neither quirk, and every other device shows neither.
    boolean quirky = stage.has(Feature.LINUX_LINES) && login.device().position % 2 == 0;
    commander =
        quirky && profile == Profile.LINUX
            ? new Caller(
                login.user(), caller.port(), random.nextBoolean() ? "UNK" : login.device().name)
            : caller;
    namesItsLogout = quirky && profile == Profile.NXOS;
    task = (profile == Profile.JUNOS ? "session_pid=" : "task_id=") + login.device().nextTask();
  }

  @Override
  public boolean sends(Kind kind) {
    return switch (kind) {
      case LOOK_UP -> profile == Profile.LINUX;
      case EXEC -> profile != Profile.LINUX;
      case COMMAND, PROBE -> profile != Profile.JUNOS;
      default -> true;
    };
  }

  @Override
  public String port() {
    return caller.port();
  }

  @Override
  public Request request(Kind kind, int command) {
    Body opening =
        switch (kind) {
          case REDEEM, RESEND, REUSE -> start();
          case LOOK_UP -> new AuthorizationRequest(atLogin, profile.exec());
          case EXEC -> new AuthorizationRequest(caller, profile.exec());
          case COMMAND, PROBE ->
              new AuthorizationRequest(commander, phrasebook.asked(profile, command));
          case START_RECORD -> startRecord();
          case STOP_RECORD -> stopRecord();
          case COMMAND_RECORD ->
              record(STOP, List.of("stop_time=" + Clock.epochS()), phrasebook.recorded(command));
        };
    int sessionId = random.nextInt();
    boolean exec = kind == Kind.EXEC || kind == Kind.LOOK_UP;
    Conversation conversation = (reply, flight) -> hear(reply, exec, flight);
    boolean prompted = opening instanceof AuthenticationStart start && start.data().isEmpty();
    return (server, alone, flight) -> {
      flight.awaitsPrompt = prompted;
      TacacsConnection.to(network, login.device(), server, alone)
          .begin(sessionId, opening, conversation, flight);
    };
  }

  /**
   * Now and then IOS leaves the user for the server to ask, and IOS XR sends the password at once.
   */
  private Body start() {
    if (profile.protocol == Protocol.TACACS_PAP) {
      return AuthenticationStart.pap(atLogin, login.token());
    }
    boolean quirk = random.nextInt(4) == 0;
    return AuthenticationStart.ascii(
        quirk && profile == Profile.IOS
            ? new Caller("", atLogin.port(), login.remoteAddress())
            : atLogin,
        quirk && profile == Profile.IOSXR ? login.token() : "");
  }

  private Body startRecord() {
    startS = Clock.epochS();
    return record(
        START, List.of("start_time=" + startS), profile == Profile.JUNOS ? "cmd=login" : "");
  }

  /** Cisco's IOS platforms say again when the shell began. */
  private Body stopRecord() {
    long stopS = Clock.epochS();
    var times = new ArrayList<>(List.of("elapsed_time=" + (stopS - startS), "stop_time=" + stopS));
    if (profile == Profile.IOS || profile == Profile.IOSXR) {
      times.addFirst("start_time=" + startS);
    }
    if (namesItsLogout) {
      String terminal = login.remoteAddress() + "@pts/" + login.terminal();
      return record(
          new Caller(login.user(), caller.port(), terminal),
          STOP,
          times,
          "cmd=shell terminated gracefully");
    }
    return record(STOP, times, profile == Profile.JUNOS ? "cmd=logout" : "");
  }

  private Body record(int flag, List<String> times, String command) {
    return record(caller, flag, times, command);
  }

  private Body record(Caller from, int flag, List<String> times, String command) {
    boolean junos = profile == Profile.JUNOS;
    var arguments = new ArrayList<>(junos ? List.of("task_id=1", task) : List.of(task));
    arguments.addAll(times);
    arguments.add("service=shell");
    if (!command.isEmpty()) {
      arguments.add(command);
    }
    return new AccountingRequest(
        flag, junos ? new Caller(login.user(), "", "") : from, new Arguments(arguments));
  }

  private @Nullable Body hear(Body body, boolean exec, Flight flight) {
    switch (body) {
      case AuthenticationReply reply -> {
        return hearLogin(reply, flight);
      }
      case AuthorizationReply reply -> hearAuthorization(reply, exec, flight);
      case AccountingReply reply ->
          flight.end(
              reply.status() == AccountingReply.Status.SUCCESS ? Answer.YES : Answer.UNAVAILABLE,
              reply.message());
      default -> flight.end(Answer.MALFORMED, "not a reply");
    }
    return null;
  }

  private @Nullable Body hearLogin(AuthenticationReply reply, Flight flight) {
    boolean prompts = profile.protocol == Protocol.TACACS_ASCII;
    switch (reply.status()) {
      case PASS -> flight.end(Answer.YES, "");
      case FAIL -> flight.end(Answer.NO, reply.message());
      case ERROR -> flight.end(Answer.UNAVAILABLE, reply.message());
      case GET_USER, GET_PASSWORD -> {
        if (prompts) {
          boolean user = reply.status() == AuthenticationReply.Status.GET_USER;
          flight.awaitsPrompt = user;
          return new AuthenticationContinue(user ? login.user() : login.token(), false);
        }
        flight.end(Answer.MALFORMED, "a prompt in a PAP login");
      }
      case GET_DATA, RESTART, FOLLOW ->
          flight.end(Answer.MALFORMED, "a login ended in " + reply.status());
    }
    return null;
  }

  private void hearAuthorization(AuthorizationReply reply, boolean exec, Flight flight) {
    switch (reply.status()) {
      case PASS_ADD, PASS_REPLACE -> {
        if (!exec || profile.accepts(reply.arguments(), login.privilege())) {
          flight.end(Answer.YES, "");
        } else {
          flight.end(Answer.MALFORMED, profile + " cannot use " + reply.arguments().all());
        }
      }
      case FOLLOW -> flight.end(Answer.MALFORMED, "an authorization ended in FOLLOW");
      case FAIL -> flight.end(Answer.NO, reply.message());
      case ERROR -> flight.end(Answer.UNAVAILABLE, reply.message());
    }
  }
}
