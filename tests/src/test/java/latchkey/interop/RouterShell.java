package latchkey.interop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import latchkey.tacacs.AccountingReply;
import latchkey.tacacs.AccountingRequest;
import latchkey.tacacs.Arguments;
import latchkey.tacacs.AuthenticationContinue;
import latchkey.tacacs.AuthenticationReply;
import latchkey.tacacs.AuthenticationStart;
import latchkey.tacacs.AuthorizationReply;
import latchkey.tacacs.AuthorizationRequest;
import latchkey.tacacs.Body;
import latchkey.tacacs.Call;
import latchkey.tacacs.Caller;
import latchkey.tacacs.Verbatim;

/** One user on a router. Each answer is a status, then any arguments and message. */
record RouterShell(InetSocketAddress server, String router, String secret, String user) {
  String logIn(String... typed) throws IOException {
    return ask(AuthenticationStart.ascii(caller(user), ""), typed);
  }

  /** The server has to ask for the name. */
  String logInAtTheConsole(String password) throws IOException {
    return ask(AuthenticationStart.ascii(caller(""), ""), user, password);
  }

  String logInByPap(String password) throws IOException {
    return ask(AuthenticationStart.pap(caller(user), password));
  }

  String enable(String... typed) throws IOException {
    return ask(
        new AuthenticationStart(
            AuthenticationStart.ACTION_LOGIN,
            15,
            AuthenticationStart.ASCII,
            AuthenticationStart.SERVICE_ENABLE,
            caller(user),
            ""),
        typed);
  }

  /** The empty command is the shell itself. */
  String run(String command) throws IOException {
    return ask(new AuthorizationRequest(caller(user), arguments(command)));
  }

  /** The empty command is the shell's start. */
  String account(String command) throws IOException {
    int flags = command.isEmpty() ? AccountingRequest.START : AccountingRequest.STOP;
    return ask(new AccountingRequest(flags, caller(user), arguments(command)));
  }

  private static Caller caller(String name) {
    return new Caller(name, "tty1", "192.0.2.9");
  }

  private static Arguments arguments(String command) {
    var all = new ArrayList<>(List.of("service=shell"));
    for (String word : command.split(" ", -1)) {
      all.add((all.size() == 1 ? "cmd=" : "cmd-arg=") + word);
    }
    return new Arguments(all);
  }

  private String ask(Body request, String... typed) throws IOException {
    try (var call =
        new Call(
            new Socket(server.getAddress(), server.getPort(), InetAddress.ofLiteral(router), 0),
            secret.getBytes(UTF_8))) {
      Verbatim reply = call.ask(Verbatim.of(request), 10_000);
      for (String text : typed) {
        var next = new AuthenticationContinue(text, false);
        if (reply.isPrompt() || reply.is(AuthenticationReply.Status.GET_USER)) {
          reply =
              call.ask(new Verbatim(reply.version(), reply.type(), next, next.encode()), 10_000);
        }
      }
      return switch (reply.meaning()) {
        case AuthenticationReply it -> it.status() + " " + it.message();
        case AuthorizationReply it -> it.status() + " " + it.arguments().all() + it.message();
        case AccountingReply it -> it.status().name();
        default -> throw new AssertionError(reply);
      };
    }
  }
}
