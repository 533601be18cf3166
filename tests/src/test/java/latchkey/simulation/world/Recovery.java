package latchkey.simulation.world;

import java.util.List;
import java.util.Set;
import latchkey.feed.Backup;
import latchkey.feed.Mirror;
import latchkey.restore.Rebuilt;
import latchkey.restore.Survivors;

/** What {@code latchkey backup} and {@code latchkey restore} do, from one server's machine. */
public record Recovery(Server server) {
  /** What a backup file holds. */
  public Backup.Contents backUp() {
    return server
        .ask(
            broker ->
                broker
                    .backups()
                    .begin(Population.adminSignIn(), "simulation", "desk")
                    .thenApply(
                        begun -> new Backup.Contents(begun.backup().heading(), server.view())),
            _ -> Outcome.DONE)
        .awaitYes();
  }

  /** The directory members for whose sake a restore would refuse. */
  public Set<String> membersWithData() {
    var survivors = new Survivors(server.around());
    return server.ask(_ -> survivors.directoryMembers(), _ -> Outcome.DONE).awaitYes().keySet();
  }

  /** Adds what the witnesses in reach know, and starts these members on the result. */
  public List<Survivors.Testimony> restore(Backup.Contents backup, List<Member> members) {
    var mirror = new Mirror();
    mirror.jumpTo(backup.view());
    var survivors = new Survivors(server.around());
    var heard = server.ask(_ -> survivors.catchUp(mirror), _ -> Outcome.DONE).awaitYes();
    startOn(mirror, backup, members);
    return heard;
  }

  /** The same, where no witness is in reach. */
  public void restoreAlone(Backup.Contents backup, List<Member> members) {
    var mirror = new Mirror();
    mirror.jumpTo(backup.view());
    startOn(mirror, backup, members);
  }

  private void startOn(Mirror mirror, Backup.Contents backup, List<Member> members) {
    var rebuilt =
        Rebuilt.from(
            mirror, mirror.index(), mirror.index(), backup.heading().timeMs(), server.around());
    for (Member member : members) {
      member.takeRestored(rebuilt.log());
      member.start();
    }
  }
}
