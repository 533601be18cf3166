package latchkey.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import latchkey.audit.Members.Member;
import latchkey.runtime.Loop;

/**
 * A run has ended if its writer has a newer one, or has fallen silent.
 *
 * @param isSilent is asked on the loop
 */
record RegionsRuns(Loop loop, OwnDisk own, Members members, Predicate<String> isSilent)
    implements EndedRuns {
  @Override
  public CompletableFuture<Ranges> lastRecords() {
    return supplyAsync(this::findLastRecords, loop);
  }

  @Override
  public CompletableFuture<Batch> read(Ranges wanted) {
    return completedFuture(wanted).thenComposeAsync(this::readAnywhere, loop);
  }

  private Ranges findLastRecords() {
    Ranges here = own.lastHeld().orElse(Ranges.NONE);
    List<Ranges.Range> all =
        answering().stream().map(Member::held).reduce(here, Ranges::plus).list();
    var last = new ArrayList<Ranges.Range>();
    for (int i = 0; i < all.size(); i++) {
      Ranges.Range it = all.get(i);
      boolean writerHasMore = i + 1 < all.size() && all.get(i + 1).server().equals(it.server());
      if (writerHasMore ? !all.get(i + 1).run().equals(it.run()) : isSilent.test(it.server())) {
        last.add(new Ranges.Range(it.server(), it.run(), it.end() - 1, it.end()));
      }
    }
    return new Ranges(last).within(here);
  }

  private CompletableFuture<Batch> readAnywhere(Ranges wanted) {
    if (own.lastHeld().orElse(Ranges.NONE).overlaps(wanted)) {
      return own.read(wanted);
    }
    return answering().stream()
        .filter(it -> it.held().overlaps(wanted))
        .findFirst()
        .map(it -> it.holder.read(it.held().within(wanted)))
        .orElse(completedFuture(Batch.EMPTY));
  }

  private List<Member> answering() {
    return members.all.stream().filter(Member::answers).toList();
  }
}
