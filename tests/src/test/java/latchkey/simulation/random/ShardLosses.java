package latchkey.simulation.random;

import java.util.List;
import latchkey.simulation.world.History;
import latchkey.simulation.world.Member;
import latchkey.simulation.world.Node;

/** A shard that has open shells loses all its disks, and goes on from backups or from nothing. */
record ShardLosses(Stage stage, List<Terminals> boxes) {
  void start() {
    stage.later(stage.chance.between(2000, 25_000), this::backUp);
  }

  private void backUp() {
    List<Member> shard = stage.world.homeOf(stage.chance.oneOf(boxes).box.record());
    if (shard.stream().anyMatch(Member::isForgetful)) {
      start(); // It has yet to recover from its last loss, so there is nothing to back up.
      return;
    }
    long backupMs = stage.chance.nowMs();
    long index = shard.getFirst().group().committedIndex();
    shard.forEach(Member::backUp);
    stage.later(stage.chance.between(500, 15_000), () -> lose(shard, backupMs, index));
  }

  private void lose(List<Member> shard, long backupMs, long backupIndex) {
    boolean wipe = stage.chance.oneIn(3);
    long forMs = stage.chance.between(200, 4000);
    stage.tell("%s all of %s, down for %d ms".formatted(wipe ? "wipe" : "restore", shard, forMs));
    stage.history.losses.add(
        new History.Loss(
            shard.getFirst().region(),
            shard.getFirst().group(),
            wipe ? 0 : backupMs,
            stage.chance.nowMs()));
    shard.forEach(Member::cutPower);
    shard.forEach(wipe ? Member::wipe : Member::rollBack);
    shard.getFirst().group().giveUpEntriesBeyond(wipe ? 0 : backupIndex);
    stage.undo(
        forMs,
        () -> {
          if (wipe) {
            shard.getFirst().startWithOverride();
          }
          shard.forEach(Node::start);
          stage.later(10_000, this::start);
        });
  }
}
