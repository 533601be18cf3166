package latchkey.model.layout;

import latchkey.model.Refused;
import latchkey.model.credentials.Token;
import latchkey.wire.Since;

/**
 * Which region keeps one region's tokens and logins, and how far they have got on their way there.
 *
 * <p>As in a {@link Growth}, they move one step at a time. A step is one slice of the devices that
 * go from one shard to one other, and they have their new home from the index at which it begins.
 *
 * @param id the index at which this plan was made
 * @param begun this many steps have begun
 * @param done this many have arrived: as many as have begun, or one fewer
 * @param movedAt the index at which the plan was made, or last got further
 * @param lostAt the index at which an admin called the region lost, or 0 if it is not
 * @param splitAt the newest index at which its devices got a new home that the old one may not have
 *     heard of, or 0
 * @param begunIn the life of the receiver in which it began the step under way, or 0 if unknown
 * @param splits how often {@code splitAt} has moved
 */
public record Drain(
    Plan plan,
    long id,
    int begun,
    int done,
    long movedAt,
    long lostAt,
    long splitAt,
    @Since(6) long begunIn,
    @Since(7) int splits) {
  /**
   * Regions are given by their place in the layout.
   *
   * @param name that of {@code region}
   * @param senders the number of shards in {@code from}
   * @param receivers the number of shards in {@code to}
   * @param slices the number of steps for each pair of those, or 0 if nothing is handed over
   */
  public record Plan(
      int region, String name, int from, int to, int senders, int receivers, int slices) {
    /** Requests for a step's devices wait while it is under way, so it must be short. */
    private static final int DEVICES_PER_STEP = 50;

    private static final int MAX_SLICES = 100_000;

    public Plan {
      if (!isARegion(region)
          || !isARegion(from)
          || !isARegion(to)
          || Math.min(senders, receivers) < 1
          || Math.max(senders, receivers) > Token.MAX_SHARDS
          || slices < 0
          || slices > MAX_SLICES) {
        throw Refused.invalid("A drain goes between the shards of two regions.");
      }
    }

    /** For a region with this many devices, from wherever they are now. */
    public static Plan of(Layout layout, int region, int to, long devices) {
      int from = layout.drains().destinationOf(region);
      int senders = layout.shardsIn(from);
      int receivers = layout.shardsIn(to);
      long slices = Math.ceilDiv(devices, (long) Math.max(senders, receivers) * DEVICES_PER_STEP);
      return new Plan(
          region,
          layout.nameOf(region),
          from,
          to,
          senders,
          receivers,
          Math.clamp(slices, 1, MAX_SLICES));
    }

    Plan atOnceTo(int other) {
      return new Plan(region, name, other, other, 1, 1, 0);
    }

    private static boolean isARegion(int place) {
      return 0 <= place && place < Layout.REGIONS;
    }
  }

  public Drain {
    if (done < 0
        || begun < done
        || begun > done + 1
        || begun > plan.senders * plan.receivers * plan.slices) {
      throw Refused.invalid("A drain takes one step at a time.");
    }
  }

  public int region() {
    return plan.region;
  }

  public int from() {
    return plan.from;
  }

  public int to() {
    return plan.to;
  }

  public int steps() {
    return plan.senders * plan.receivers * plan.slices;
  }

  public boolean isMoving() {
    return done < steps();
  }

  /** Whether the devices are in another region, or are on their way to one. */
  public boolean isAway() {
    return plan.to != plan.region;
  }

  /** Whether the region has handed over every token and receipt that it had. */
  public boolean hasLeftNothing() {
    return isAway() && steps() > 0 && !isMoving();
  }

  public boolean isLost() {
    return lostAt != 0;
  }

  public Layout.Shard senderOf(int step) {
    return new Layout.Shard(plan.from, step / plan.slices % plan.senders);
  }

  /** The number of steps that each sender has. */
  public int turns() {
    return plan.receivers * plan.slices;
  }

  /** How many of its sender's steps come before this one. */
  public int turnOf(int step) {
    return receiverOf(step).number() * plan.slices + step % plan.slices;
  }

  /** Whether a device whose name has this hash code is in the step's slice, of whichever shards. */
  public boolean isInSliceOf(int step, int deviceHash) {
    return Growth.draw(deviceHash, 0, plan.slices) == step % plan.slices;
  }

  public Layout.Shard receiverOf(int step) {
    return new Layout.Shard(plan.to, step / plan.slices / plan.senders);
  }

  /** Only while it {@link #isMoving}, since either region may grow afterwards. */
  public int stepOf(String device, Layout layout) {
    int sender = layout.shardIn(plan.from, device).number();
    int receiver = layout.shardIn(plan.to, device).number();
    return (receiver * plan.senders + sender) * plan.slices + Growth.draw(device, 0, plan.slices);
  }

  /** The region that keeps what this one would keep under the device's name. */
  int keeperOf(String device, Layout layout) {
    return isMoving() && stepOf(device, layout) >= begun ? plan.from : plan.to;
  }

  boolean passesOn(int giver, int taker) {
    return needs(taker) && (plan.region == giver || (isMoving() && plan.from == giver));
  }

  /** Whether that region keeps some of the devices, or is about to. */
  public boolean needs(int other) {
    return plan.to == other || (isMoving() && plan.from == other);
  }
}
