package latchkey.drill.load.device;

import java.util.function.Consumer;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.Exchange.Kind;
import latchkey.drill.history.Session;
import latchkey.drill.load.plan.Servers;
import latchkey.drill.load.plan.Stage;

/**
 * One session on its device: it sends the session's exchanges and keeps their record. The record
 * goes to the history once no exchange is in flight or scheduled and nothing holds the shell.
 */
final class Shell {
  final Stage stage;
  final Device device;
  final Dialect dialect;
  final Session session;
  final LastProbes lastProbes;

  private final Network network;
  private final int terminal;
  private int holds = 1;
  private boolean inDoubt;

  /** Starts out held, for whoever scripts it. */
  Shell(Stage stage, Network network, Login login, Dialect dialect, Session session) {
    this.stage = stage;
    this.network = network;
    this.lastProbes = network.lastProbes;
    this.device = login.device();
    this.terminal = login.terminal();
    this.dialect = dialect;
    this.session = session;
  }

  String tokenId() {
    return session.mints().getLast().id();
  }

  void hold() {
    holds++;
  }

  /**
   * A request that went unanswered may still arrive, and would then act on the terminal's next
   * login. No server could tell, so that terminal is not used again.
   */
  void release() {
    if (--holds == 0) {
      if (!inDoubt) {
        device.freeTerminal(terminal);
      }
      stage.recorder().finish(session);
    }
  }

  /** Runs a step of the session later, holding the shell until then. */
  void at(long dueUs, Runnable step) {
    hold();
    stage
        .reactor()
        .at(
            dueUs,
            () -> {
              step.run();
              release();
            });
  }

  void ask(Kind kind, int detail, long dueUs, Consumer<Answer> then) {
    ask(dialect.request(kind, detail), kind, detail, dueUs, then);
  }

  void ask(Request request, Kind kind, int detail, long dueUs, Consumer<Answer> then) {
    askFrom(chooseServer(), request, kind, detail, dueUs, then);
  }

  /** Half of a stand-in's requests go to its own region, so that both sides of a cut get some. */
  int chooseServer() {
    return session.stoodIn() && stage.chance(0.5)
        ? keepers().any(stage.random())
        : device.chooseServer(stage.random());
  }

  /** The servers of the region that keeps its login. */
  Servers keepers() {
    return session.stoodIn() ? stage.plan().servers(session.clientRegion()) : device.servers;
  }

  /** Asks as a device does: without a verdict, it puts the same request to its next server. */
  void askFrom(
      int server, Request request, Kind kind, int detail, long dueUs, Consumer<Answer> then) {
    failOver(new Question(request, kind, detail, dueUs, false), server, 0, then);
  }

  /** Asks this server and no other, on a connection of its own. */
  void askOnly(int server, Request request, Kind kind, int detail, Consumer<Exchange> then) {
    askOnly(server, request, kind, detail, stage.nowUs(), then);
  }

  void askOnly(
      int server, Request request, Kind kind, int detail, long dueUs, Consumer<Exchange> then) {
    send(new Question(request, kind, detail, dueUs, true), server, 0, then);
  }

  private record Question(Request request, Kind kind, int detail, long dueUs, boolean alone) {}

  private void failOver(Question question, int server, int attempt, Consumer<Answer> then) {
    send(
        question,
        server,
        attempt,
        exchange -> {
          Answer answer = exchange.answer();
          if (answer.isVerdict() || answer == Answer.NOT_SENT) {
            then.accept(answer);
            return;
          }
          if (answer != Answer.UNAVAILABLE) {
            device.moveOnFrom(server);
          }
          int next = device.serverAfter(server, attempt + 1);
          if (next >= 0 && stage.isOpenAt(stage.nowUs())) {
            failOver(question, next, attempt + 1, then);
          } else {
            then.accept(answer);
          }
        });
  }

  private void send(Question question, int server, int attempt, Consumer<Exchange> then) {
    hold();
    long sentUs = stage.nowUs();
    Flight flight =
        network.flight(
            sentUs + device.timeoutUs,
            (answer, reason) -> {
              var exchange =
                  new Exchange(
                      question.kind,
                      question.detail,
                      attempt,
                      server,
                      question.dueUs,
                      (int) (sentUs - question.dueUs),
                      (int) Math.max(0, stage.reactor().heardUs() - sentUs),
                      answer,
                      reason);
              session.exchanges().add(exchange);
              inDoubt |= !answer.isVerdict() && question.kind != Kind.PROBE;
              then.accept(exchange);
              release();
            });
    question.request.send(server, question.alone, flight);
  }
}
