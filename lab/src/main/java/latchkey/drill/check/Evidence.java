package latchkey.drill.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import latchkey.drill.history.Call;
import latchkey.drill.history.Change;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Night;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Session;
import latchkey.drill.history.SignIn;
import latchkey.drill.history.Timed;

/** Puts together what someone needs to debug one answer. */
record Evidence(Cluster cluster, Credentials credentials, NamedLines lines) {
  private static final int NEIGHBOURS = 8;

  Example of(Request request, String what) {
    return new Example(
        request.operation().key() + " got " + answerOf(request.timed()) + ": " + what,
        () -> context(request));
  }

  private List<String> context(Request request) {
    var context = new ArrayList<String>();
    context.add("request: " + describe(request.timed()));
    switch (request.owner()) {
      case Session session -> describe(session, request, context);
      case SignIn signIn ->
          context.add(
              "sign-in of "
                  + cluster.run.principals().get(signIn.principal()).name()
                  + ", step "
                  + signIn.step()
                  + (signIn.replay() ? ", replayed" : ""));
      case Change change ->
          context.add(change.origin() + " change of " + change.marks().size() + " marks");
      case Night night ->
          night.steps().stream()
              .filter(it -> it.probe().equals(request.timed()))
              .forEach(it -> context.add(it.ask() + " of " + it.person() + ", in an emergency"));
      case Rotation rotation ->
          rotation.tries().stream()
              .filter(it -> it.probe().equals(request.timed()))
              .forEach(it -> context.add(it.with() + " of a service"));
      default -> throw new IllegalArgumentException("holds no request: " + request.owner());
    }
    var faults = cluster.faults.near(request.when());
    context.add("faults: " + (faults.isEmpty() ? "none near" : faults));
    return context;
  }

  private void describe(Session session, Request request, List<String> context) {
    var principal = cluster.run.principals().get(session.principal());
    var device = cluster.run.devices().get(session.device());
    context.add(
        String.format(
            "session: %s (%s) on %s (%s, %s) from %s port %s%s",
            session.user().isEmpty() ? principal.name() : session.user(),
            principal.role(),
            device.name(),
            device.platform(),
            session.protocol(),
            session.remoteAddress(),
            session.port(),
            (session.probing() ? ", probing" : "")
                + (session.ignoredName() ? ", not under its mint's name" : "")));
    var signIn = credentials.signInOf(session);
    context.add(
        session.signIn()
            + " issued "
            + signIn.when()
            + " in "
            + cluster.run.regions().get(signIn.region()));
    context.add("mint: " + describe(session.mints().getLast()));
    credentials.describeMarks(session).forEach(mark -> context.add("mark: " + mark));
    lines.of(session).describe(request.when()).forEach(context::add);
    // The redemptions, starts and stops matter however long ago they were.
    session.exchanges().stream()
        .sorted(
            Comparator.comparingLong(
                other ->
                    Need.of(other) == Need.RECEIPT || Need.of(other) == Need.COUNT
                        ? 0
                        : Math.abs(other.sentUs() - request.timed().sentUs())))
        .limit(NEIGHBOURS)
        .sorted(Comparator.comparingLong(Exchange::sentUs))
        .forEach(other -> context.add("  " + describe(other)));
  }

  private String describe(Timed timed) {
    var what =
        switch (timed) {
          case Exchange exchange ->
              switch (exchange.kind()) {
                case COMMAND, PROBE ->
                    exchange.kind() + " \"" + cluster.run.commands().get(exchange.detail()) + "\" ";
                case REDEEM, RESEND, REUSE -> exchange.kind() + " #" + exchange.detail() + " ";
                default -> exchange.kind() + " ";
              };
          case Call call when !call.id().isEmpty() -> call.id() + " ";
          default -> "";
        };
    return what
        + Span.of(timed)
        + " at "
        + cluster.run.servers().get(timed.server()).id()
        + " -> "
        + answerOf(timed);
  }

  private static String answerOf(Timed timed) {
    return timed.answer() + (timed.reason().isEmpty() ? "" : " (" + timed.reason() + ")");
  }
}
