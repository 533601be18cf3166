package latchkey.model.layout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import org.jspecify.annotations.Nullable;

/**
 * Every change to where devices have their homes since the cluster was founded.
 *
 * @param all the additions of shards, by region and then oldest first
 */
public record Growths(List<Growth> all, Drains drains) {
  public static final Growths NONE = new Growths(List.of(), Drains.NONE);

  public Growths {
    all = List.copyOf(all);
  }

  /** With this growth, or with its progress. No step is ever taken back. */
  public Growths with(Growth news) {
    var merged = new ArrayList<>(all);
    Growth known = find(news.region(), news.from());
    merged.remove(known);
    merged.add(known == null ? news : known.orFurther(news));
    merged.sort(Comparator.comparingInt(Growth::region).thenComparingInt(Growth::from));
    return merged.equals(all) ? this : new Growths(merged, drains);
  }

  public Growths with(Drains now) {
    return new Growths(all, now);
  }

  /** The drains after this order. Their steps go between shards that must stay as they are. */
  public Drains after(Drains.Order order, long index, int level) {
    Drain.Plan plan = order.plan();
    if (!order.lost()
        && !drains.follow(order)
        && !(restsAt(plan.from(), plan.senders()) && restsAt(plan.to(), plan.receivers()))) {
      throw new Refused(
          Refusal.CONFLICT, "One of the two regions is growing. Try again once it has finished.");
    }
    return drains.after(order, index, level);
  }

  /** With every addition of shards that the other knows of. */
  public Growths with(Growths other) {
    Growths merged = this;
    for (Growth growth : other.all) {
      merged = merged.with(growth);
    }
    return merged;
  }

  public List<Growth> in(int region) {
    return all.stream().filter(it -> it.region() == region).toList();
  }

  public @Nullable Growth latestIn(int region) {
    List<Growth> there = in(region);
    return there.isEmpty() ? null : there.getLast();
  }

  /** The growth that added the shard, if any did. */
  public @Nullable Growth adding(Layout.Shard shard) {
    for (Growth growth : all) {
      if (growth.region() == shard.region() && growth.adds(shard.number())) {
        return growth;
      }
    }
    return null;
  }

  /** The number of the home of a device by this name, in a region that was founded so large. */
  public int homeOf(String device, int region, int founded) {
    return homeBefore(device, region, founded, Integer.MAX_VALUE);
  }

  /** The same, before the region grew beyond this many shards. */
  public int homeBefore(String device, int region, int founded, int shards) {
    long spread = Integer.toUnsignedLong(device.hashCode() * 0x85ebca6b);
    int home = (int) ((spread * founded) >>> Integer.SIZE);
    for (Growth growth : all) {
      int step =
          growth.region() == region && growth.from() < shards
              ? growth.begunStepOf(device, home)
              : -1;
      home = step < 0 ? home : growth.receiverOf(step);
    }
    return home;
  }

  /** Whether no growth or drain is moving devices. */
  public boolean isAtRest() {
    return drains.moving() == null && all.stream().allMatch(Growth::isFinished);
  }

  /** Whether the device is in the step under way, in a region that was founded so large. */
  boolean isCarrying(String device, int region, int founded) {
    Growth latest = latestIn(region);
    return latest != null
        && latest.begun() > latest.done()
        && latest.begunStepOf(device, homeBefore(device, region, founded, latest.from()))
            == latest.done();
  }

  private boolean restsAt(int region, int shards) {
    Growth latest = latestIn(region);
    return latest == null || (latest.isFinished() && latest.to() == shards);
  }

  private @Nullable Growth find(int region, int from) {
    return in(region).stream().filter(it -> it.from() == from).findFirst().orElse(null);
  }
}
