package latchkey.simulation.world;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.directory.LockOrigins;
import latchkey.directory.NoticedDenials;
import latchkey.feed.Backup;
import latchkey.feed.Knowledge;
import latchkey.feed.LoosePages;
import latchkey.feed.Mirror;
import latchkey.feed.Page;
import latchkey.feed.ServiceRules;
import latchkey.feed.View;
import latchkey.model.marks.LocalLocks;
import latchkey.restore.Rebuilt;
import latchkey.restore.Survivors;
import latchkey.server.snapshot.Seal;
import latchkey.server.snapshot.Union;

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
                    .thenApply(begun -> reopened(begun.backup())),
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
    backup.ahead().forEach(mirror::accept);
    var survivors = new Survivors(server.around());
    var heard = server.ask(_ -> survivors.catchUp(mirror), _ -> Outcome.DONE).awaitYes();
    startOn(mirror, backup, members, heard.stream().allMatch(it -> it.index() > 0));
    return heard;
  }

  /** The same, where no witness is in reach, with what these servers have fetched for theirs. */
  public View restoreAlone(Backup.Contents backup, List<Member> members, Server... folders) {
    var mirror = new Mirror();
    mirror.jumpTo(backup.view());
    backup.ahead().forEach(mirror::accept);
    LoosePages.addTo(mirror, Stream.of(folders).flatMap(it -> findsOf(it).stream()).toList());
    startOn(mirror, backup, members, false);
    return mirror.view();
  }

  private static List<Page> findsOf(Server server) {
    var seal = new Seal(Population.KEYRING, "simulation", server.region().label());
    try {
      return Union.of(server.snapshots(), seal).finds();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startOn(
      Mirror mirror, Backup.Contents backup, List<Member> members, boolean allAnswered) {
    Knowledge known = mirror.knowledge(LocalLocks.NONE);
    long basis = mirror.index();
    var origins = new LockOrigins();
    new NoticedDenials(known).addTo(mirror, basis, origins);
    if (!allAnswered) {
      ServiceRules.holdPasswords(mirror);
    }
    var rebuilt =
        Rebuilt.from(
            mirror, origins, basis, known.index(), backup.heading().timeMs(), server.around());
    for (Member member : members) {
      member.takeRestored(rebuilt.log());
      member.start();
    }
  }

  private static Backup.Contents reopened(Backup backup) {
    try {
      var file = new ByteArrayOutputStream();
      Backup.write(
          IntStream.range(0, backup.pieceCount()).mapToObj(backup::piece).iterator(), file);
      return Backup.open(
          new ByteArrayInputStream(file.toByteArray()), "simulation", Population.KEYRING);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
