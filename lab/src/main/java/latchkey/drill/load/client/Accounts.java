package latchkey.drill.load.client;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import latchkey.api.SignInReply;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.workload.Weights;
import org.jspecify.annotations.Nullable;

/**
 * The sign-ins that this load process holds, for any thread. It acts for every job, but only for
 * its own share of the engineers, because a code's step can be spent once in all.
 */
public final class Accounts {
  private static final int MOST_DRAWS = 32;

  /** A principal and one of its sign-ins. */
  public record Holder(int principal, SignInReply signIn) {}

  private final double automationShare;
  private final int[] engineers;
  private final int[] jobs;
  private final Weights engineerWeights;
  private final Weights jobWeights;
  private final AtomicReferenceArray<@Nullable Holder> held;
  private final Queue<Integer> signedOut = new ConcurrentLinkedQueue<>();

  public Accounts(Plan plan) {
    automationShare = plan.workload().automationShare();
    int engineerCount = plan.lab().engineers().size();
    // In pairs, because the lab gives its two roles out in turn.
    engineers = IntStream.range(0, engineerCount).filter(it -> plan.part().owns(it / 2)).toArray();
    jobs = IntStream.range(engineerCount, plan.principalCount()).toArray();
    engineerWeights = new Weights(Weights.zipf(engineers.length, plan.workload().principalSkew()));
    jobWeights = new Weights(Weights.zipf(jobs.length, plan.workload().principalSkew()));
    held = new AtomicReferenceArray<>(plan.principalCount());
  }

  /** Who opens the next session. Someone stands in for a principal that is not signed in. */
  public @Nullable Holder drawBusy(RandomGenerator random) {
    boolean job = random.nextDouble() < automationShare;
    Holder holder = job ? draw(jobs, jobWeights, random) : draw(engineers, engineerWeights, random);
    if (holder != null) {
      return holder;
    }
    return job ? draw(engineers, engineerWeights, random) : draw(jobs, jobWeights, random);
  }

  /** Any sign-in, however little it is used. */
  public @Nullable Holder drawAny(RandomGenerator random) {
    // Few may be signed in, so when the draws all miss, every principal is tried in turn.
    return IntStream.range(-MOST_DRAWS, held.length())
        .mapToObj(turn -> held.get(turn < 0 ? random.nextInt(held.length()) : turn))
        .filter(holder -> holder != null)
        .findFirst()
        .orElse(null);
  }

  /** The principal's present sign-in, if it has one. */
  public @Nullable Holder holderOf(int principal) {
    return held.get(principal);
  }

  /** Drops a sign-in that a server refused, so that its principal gets another. */
  public void lose(Holder holder) {
    if (held.compareAndSet(holder.principal, holder, null)) {
      signedOut.add(holder.principal);
    }
  }

  void keep(Holder holder) {
    held.set(holder.principal, holder);
  }

  boolean isSignedIn(int principal) {
    return held.get(principal) != null;
  }

  /** The principals that have lost their sign-in, to be taken from by whoever renews them. */
  Queue<Integer> signedOut() {
    return signedOut;
  }

  /** The busiest first. */
  int[] engineers() {
    return engineers;
  }

  int[] jobs() {
    return jobs;
  }

  private @Nullable Holder draw(int[] principals, Weights weights, RandomGenerator random) {
    Holder holder = null;
    for (int i = 0; i < MOST_DRAWS && holder == null && principals.length > 0; i++) {
      holder = held.get(principals[weights.draw(random)]);
    }
    return holder;
  }
}
