package latchkey.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import latchkey.consensus.Done;
import latchkey.model.DeviceTimes;
import latchkey.server.Asker;
import latchkey.server.Authorization;
import latchkey.server.ShellRecord;
import latchkey.store.Redemption;

/** One request of a device to redeem a token, its copies, and the shell that it may open. */
public final class Shell {
  public final List<Attempt<Redemption>> copies = new ArrayList<>();
  public final List<Attempt<Authorization>> commands = new ArrayList<>();
  public final List<Attempt<Done>> stops = new ArrayList<>();

  private final Server usual;
  private final History.Mint mint;
  private final Asker asker;
  private final String task;
  private long startedMs;
  private long stoppedMs = Long.MAX_VALUE;
  private Accounting accounting = Accounting.STARTS_AND_ELAPSED;

  Shell(Server usual, History.Mint mint, Asker asker, long number) {
    this.usual = usual;
    this.mint = mint;
    this.asker = asker;
    task = Long.toString(number);
  }

  public History.Mint mint() {
    return mint;
  }

  public Asker asker() {
    return asker;
  }

  public Accounting accounting() {
    return accounting;
  }

  public void setAccounting(Accounting accounting) {
    this.accounting = accounting;
  }

  public long startedMs() {
    return startedMs;
  }

  /** When its first stop record was sent, if ever. */
  public long stoppedMs() {
    return stoppedMs;
  }

  String task() {
    return task;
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
    String token = mint.attempt().value().token().text();
    copies.add(
        server.ask(
            broker -> broker.logins().redeem(asker, token, task.getBytes(UTF_8), new byte[0]),
            redemption -> redemption.refusal().map(Outcome::of).orElse(Outcome.ACCEPTED)));
    return copies.getLast();
  }

  /** Sends the start record, if its device sends those. */
  public void startAt(Server server) {
    startedMs = server.world.scheduler().nowMs();
    if (!accounting.sendsStarts()) {
      return;
    }
    server.ask(
        broker -> {
          broker
              .logins()
              .shellStarted(
                  asker,
                  new ShellRecord(task, List.of(task), DeviceTimes.NONE, OptionalLong.empty()));
          return completedFuture(Done.DONE);
        },
        _ -> Outcome.DONE);
  }

  public Attempt<Authorization> runAt(Server server, String command) {
    commands.add(
        server.ask(
            broker -> broker.authorizer().command(asker, command),
            answer ->
                answer instanceof Authorization.Deny deny
                    ? Outcome.of(deny.reason())
                    : Outcome.PERMITTED));
    return commands.getLast();
  }

  /** Sends the stop record, or another copy of it. */
  public Attempt<Done> stopAt(Server server) {
    stoppedMs = Math.min(stoppedMs, server.world.scheduler().nowMs());
    OptionalLong elapsedMs =
        accounting.givesElapsed() ? OptionalLong.of(stoppedMs - startedMs) : OptionalLong.empty();
    stops.add(
        server.ask(
            broker ->
                broker
                    .logins()
                    .shellStopped(
                        asker, new ShellRecord(task, List.of(task), DeviceTimes.NONE, elapsedMs)),
            _ -> Outcome.DONE));
    return stops.getLast();
  }

  public Outcome redeem() {
    return redeemAt(usual).await();
  }

  public Outcome run(String command) {
    return runAt(usual, command).await();
  }

  public Outcome stop() {
    return stopAt(usual).await();
  }

  @Override
  public String toString() {
    return "shell %s on %s, of %s at epoch %d"
        .formatted(task, asker.line(), mint.attempt().value().id(), mint.signIn().epoch());
  }
}
