package latchkey.store;

import java.io.DataInputStream;
import java.io.IOException;
import latchkey.consensus.Done;
import latchkey.consensus.StateMachine;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.model.Line;
import latchkey.wire.FrozenPart;

/** A shard's state machine. */
final class StoreState implements StateMachine<StoreCommand> {
  /** Per entry, so that a backlog of expiries never stalls live requests. */
  private static final int EXPIRY_BUDGET = 2000;

  final Mirror mirror = new Mirror();
  final Lines lines = new Lines(mirror);
  final Tokens tokens = new Tokens(mirror, lines);

  private final PromiseKeeper promises = new PromiseKeeper();
  private long nowMs;
  private long confirmedAtMs;

  /** When the newest confirmed round was sent, in the group's time; 0 if there is none. */
  long confirmedAtMs() {
    return confirmedAtMs;
  }

  @Override
  public void advance(long nowMs) {
    this.nowMs = nowMs;
    tokens.expire(nowMs, EXPIRY_BUDGET);
    lines.expire(nowMs, EXPIRY_BUDGET);
    lines.sweep(nowMs);
  }

  @Override
  public Object apply(StoreCommand command) {
    return switch (command) {
      case StoreCommand.Mint mint -> tokens.mint(mint, nowMs);
      case StoreCommand.Redeem redeem -> tokens.redeem(redeem, nowMs);
      case StoreCommand.Inspect(Line line) -> {
        lines.noteCommand(line, nowMs);
        yield lines.summary(line, nowMs);
      }
      case StoreCommand.Start(Line line, String task) -> done(() -> lines.start(line, task, nowMs));
      case StoreCommand.Stop stop -> done(() -> lines.stop(stop, false, nowMs));
      case StoreCommand.End end -> done(() -> lines.end(end, nowMs));
      case StoreCommand.Close(Line line) -> done(() -> lines.clear(line));
      case StoreCommand.BeginRun() -> promises.begin(nowMs);
      case StoreCommand.KeepPromise keep -> done(() -> promises.keep(keep));
      case StoreCommand.Accept(Page page) -> done(() -> mirror.accept(page));
      case StoreCommand.Confirm(long sentAtMs) ->
          done(() -> confirmedAtMs = Math.max(confirmedAtMs, sentAtMs));
    };
  }

  /** Spends, marks and promises may be gone: trust none of them until it is learnt afresh. */
  @Override
  public void enterEra(long era) {
    tokens.dropUnspent();
    promises.forget();
    confirmedAtMs = 0;
  }

  @Override
  public int level() {
    return mirror.level();
  }

  @Override
  public int snapshotVersion(int level) {
    return level + 1;
  }

  @Override
  public FrozenPart freeze() {
    return FrozenPart.all(
        FrozenPart.ofLongs(confirmedAtMs),
        mirror.freeze(),
        tokens.freeze(),
        lines.freeze(),
        promises.freeze());
  }

  @Override
  public void restore(DataInputStream in, int version) throws IOException {
    confirmedAtMs = in.readLong();
    mirror.restore(in);
    tokens.restore(in);
    lines.restore(in, version);
    promises.restore(in);
  }

  private static Done done(Runnable step) {
    step.run();
    return Done.DONE;
  }
}
