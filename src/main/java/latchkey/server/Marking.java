package latchkey.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import latchkey.directory.Saved;
import latchkey.feed.View;
import latchkey.model.Mark;
import latchkey.model.Need;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Subject;
import latchkey.model.Target;

/** Marks as people ask for them: of groups too, and with every unknown name told at once. */
public final class Marking {
  /** A {@link Mark} on each subject of the target. */
  public record Asked(Mark.Kind kind, Target target, long lock, String reason) {
    public Asked {
      if (kind != Mark.Kind.UNLOCK && lock != 0) {
        throw Refused.invalid("Only an unlock names a lock, by its index.");
      }
      if (target instanceof Target.One(Subject subject)) {
        var _ = new Mark(kind, subject, lock);
      } else if (!kind.revokes()) {
        throw Refused.invalid("A group can be revoked or locked. An unlock names each subject.");
      }
    }
  }

  /** {@code members} are those of the groups that were named. */
  public record Marked(Saved saved, List<Subject> members) {}

  private final Core core;
  private final SignIns signIns;
  private final Changes changes;
  private final Executor worker;

  Marking(Core core, SignIns signIns, Changes changes, Executor worker) {
    this.worker = worker;
    this.core = core;
    this.signIns = signIns;
    this.changes = changes;
  }

  /** Has the outcomes of {@link Changes}. A group is its members when the request arrives. */
  public CompletableFuture<Marked> mark(
      String credential, String requestId, List<Asked> asked, String source, Arrival arrival) {
    return subjectsOf(credential, asked, source, arrival)
        .thenCompose(
            subjects -> {
              var reasons = new ArrayList<String>();
              var marks = new ArrayList<Mark>();
              var members = new LinkedHashSet<Subject>();
              for (int i = 0; i < asked.size(); i++) {
                Asked each = asked.get(i);
                for (Subject subject : subjects.get(i)) {
                  marks.add(new Mark(each.kind(), subject, each.lock()));
                  reasons.add(each.reason());
                  if (each.target() instanceof Target.Group) {
                    members.add(subject);
                  }
                }
              }
              boolean mayVary =
                  !members.isEmpty() && asked.stream().allMatch(each -> each.kind().revokes());
              return changes
                  .mark(credential, requestId, mayVary, marks, reasons, source, arrival)
                  .exceptionallyCompose(failure -> namingAllUnknown(failure, marks, arrival))
                  .thenApply(saved -> new Marked(saved, List.copyOf(members)));
            });
  }

  /** Groups show the estate, so their caller is judged first. */
  private CompletableFuture<List<List<Subject>>> subjectsOf(
      String credential, List<Asked> asked, String source, Arrival arrival) {
    List<Target> targets = asked.stream().map(Asked::target).toList();
    if (targets.stream().allMatch(Target.One.class::isInstance)) {
      return completedFuture(
          targets.stream().map(target -> List.of(((Target.One) target).subject())).toList());
    }
    core.signInOf(credential);
    return changes
        .latest(arrival)
        .thenCompose(_ -> signIns.judge(credential, Need.REVOKE, "change", source))
        .thenApplyAsync(_ -> Target.subjectsOf(targets, core.view().estate()), worker);
  }

  /** The directory, which has judged the caller by now, names only the first. */
  private CompletableFuture<Saved> namingAllUnknown(
      Throwable failure, List<Mark> marks, Arrival arrival) {
    Refused refused = Refused.in(failure);
    if (refused == null || refused.refusal() != Refusal.UNKNOWN_SUBJECT || marks.size() == 1) {
      return failedFuture(failure);
    }
    return changes
        .latest(arrival)
        .handle(
            (_, _) ->
                marks.stream()
                    .filter(mark -> isUnknown(mark, core.view()))
                    .map(mark -> new Target.One(mark.subject()))
                    .toList())
        .thenCompose(
            unknown -> failedFuture(unknown.isEmpty() ? failure : Target.unknown(unknown)));
  }

  private static boolean isUnknown(Mark mark, View view) {
    return !view.estate().mayHave(mark.subject())
        && (mark.kind() != Mark.Kind.UNLOCK || view.marks().lockOn(mark.subject()) == 0);
  }
}
