package latchkey.drill.load.device;

import static latchkey.drill.history.Clock.MILLISECOND;
import static latchkey.drill.history.Clock.SECOND;

import latchkey.drill.history.Exchange.Kind;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Weights;
import latchkey.drill.workload.Workload;

/**
 * What a session does with its token: look-up, login, exec, commands and logout.
 *
 * <p>Commands are due on a schedule that answers do not move. A shell runs one at a time, so a slow
 * answer makes the next leave late, and that counts as waiting. A denial ends nothing.
 */
final class Script {
  /** Sessions that the end of the run cuts short log out over this long. */
  private static final long LOGOUT_SPREAD_US = 3 * SECOND;

  private static final long STOP_AGAIN_US = SECOND;

  final Shell shell;
  private final Stage stage;
  private final Workload workload;
  private final Weights commands;
  private final Roster roster;
  private long commandsLeft;
  private boolean stopped;

  /** The commands, and each probe, keep the login open. */
  private int reasonsToStay = 1;

  /** Where the roster lists this session while its login is open. */
  int rosterSlot;

  Script(Shell shell, Weights commands, Roster roster) {
    this.shell = shell;
    this.stage = shell.stage;
    this.workload = stage.plan().workload();
    this.commands = commands;
    this.roster = roster;
  }

  /** Plays a whole session. See {@link Redemption#start} for a contested token. */
  void play(boolean contested) {
    commandsLeft = Math.round(workload.commandsPerSession().draw(stage.random()));
    logIn(
        contested,
        () -> {
          roster.add(this);
          stay();
          command(stage.nowUs());
        });
  }

  /** Opens the login, and keeps it open only if the task calls {@link #stay}. */
  void logIn(boolean contested, Runnable opened) {
    ifSent(
        Kind.LOOK_UP,
        () ->
            new Redemption(shell, login -> redeemed(login, opened))
                .start(stage.nowUs(), contested));
  }

  void stay() {
    reasonsToStay++;
  }

  void leave() {
    if (--reasonsToStay > 0) {
      return;
    }
    endSession();
    shell.release();
  }

  /** Sends the stop record, once. The connection stays for as long as there is a reason. */
  void endSession() {
    if (!stopped && shell.device.sendsStops && stage.isOpenAt(stage.nowUs())) {
      stopped = true;
      stop(shell.dialect.request(Kind.STOP_RECORD, 0));
    }
  }

  private void redeemed(boolean login, Runnable opened) {
    if (login) {
      ifSent(
          Kind.EXEC,
          () -> {
            shell.ask(Kind.START_RECORD, 0, stage.nowUs(), _ -> {});
            opened.run();
            leave();
          });
      return;
    }
    if (shell.dialect.sends(Kind.PROBE)) {
      shell.ask(Kind.PROBE, stage.plan().probeCommand(), stage.nowUs(), _ -> {});
    }
    shell.release();
  }

  private void ifSent(Kind kind, Runnable then) {
    if (shell.dialect.sends(kind)) {
      shell.ask(kind, 0, stage.nowUs(), _ -> then.run());
    } else {
      then.run();
    }
  }

  private void command(long lastDueUs) {
    long endUs = stage.plan().durationUs();
    long gapUs = Math.round(workload.commandGapMs().draw(stage.random()) * MILLISECOND);
    long dueUs = stage.reactor().nextTick(lastDueUs + gapUs);
    if (commandsLeft-- <= 0 || Math.max(dueUs, stage.nowUs()) >= endUs) {
      stage.reactor().at(Math.min(dueUs, endUs + stage.upTo(LOGOUT_SPREAD_US)), this::logOut);
      return;
    }
    int command = commands.draw(stage.random());
    stage
        .reactor()
        .at(
            dueUs,
            () -> {
              if (shell.dialect.sends(Kind.COMMAND)) {
                shell.ask(
                    Kind.COMMAND,
                    command,
                    dueUs,
                    answer -> ran(command, shell.device.runsOn(answer), dueUs));
              } else {
                ran(command, true, dueUs);
              }
            });
  }

  private void ran(int command, boolean allowed, long dueUs) {
    if (allowed
        && shell.dialect.sends(Kind.COMMAND_RECORD)
        && stage.chance(workload.accountingShare())
        && stage.isOpenAt(stage.nowUs())) {
      // As a timer, so that answers which are waiting are read and timed first.
      long nowUs = stage.nowUs();
      shell.at(nowUs, () -> shell.ask(Kind.COMMAND_RECORD, command, nowUs, _ -> {}));
    }
    command(dueUs);
  }

  private void logOut() {
    roster.remove(this);
    leave();
  }

  private void stop(Request record) {
    shell.ask(
        record,
        Kind.STOP_RECORD,
        0,
        stage.nowUs(),
        answer -> {
          long againUs = stage.nowUs() + STOP_AGAIN_US;
          if (!answer.isVerdict() && stage.isOpenAt(againUs)) {
            shell.at(againUs, () -> stop(record));
          }
        });
  }
}
