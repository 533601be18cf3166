package latchkey.model.layout;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.wire.Feature;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/** The newest {@link Drain} of each region that has had one. At most one of them is moving. */
public record Drains(List<Drain> all) {
  public static final Drains NONE = new Drains(List.of());

  /**
   * What an admin asks for. A plan that leads to its own region takes the devices back.
   *
   * @param lost nothing is handed over, and nothing waits for the region any more
   * @param saw the {@link #version} that it was meant for
   */
  public record Order(Drain.Plan plan, boolean lost, long saw) {}

  /** What the shard that receives a step says of the drain with this id. */
  public record Progress(long id, int begun, int done, @Since(6) long begunIn) {}

  public Drains {
    all = List.copyOf(all);
  }

  public @Nullable Drain of(int region) {
    return all.isEmpty() ? null : find(it -> it.region() == region);
  }

  public @Nullable Drain moving() {
    return find(Drain::isMoving);
  }

  /** That of the one region, if any, which {@link Drain#hasLeftNothing}. */
  public @Nullable Drain emptied() {
    return find(Drain::hasLeftNothing);
  }

  /** Where the region's devices are, or are going. */
  public int destinationOf(int region) {
    Drain drain = of(region);
    return drain == null ? region : drain.to();
  }

  public boolean isLost(int region) {
    Drain drain = of(region);
    return drain != null && drain.isLost();
  }

  /** Whether none of the region's devices has its home there any more. */
  public boolean hasLeft(int region) {
    Drain drain = of(region);
    return drain != null && drain.isAway() && !drain.isMoving();
  }

  /** Whether devices are moving into the region, or out of it. */
  public boolean isBusy(int region) {
    Drain moving = moving();
    return moving != null && moving.needs(region);
  }

  /** The other regions that keep its devices, or are taking devices over from it. */
  public IntStream actingFor(int region) {
    return IntStream.range(0, Layout.REGIONS)
        .filter(other -> other != region && find(it -> it.passesOn(region, other)) != null);
  }

  /** See {@link Drain#splitAt}. */
  public long splitAt(String region) {
    Drain drain = named(region);
    return drain == null ? 0 : drain.splitAt();
  }

  /** See {@link Drain#splits}. */
  public int splitsOf(String region) {
    Drain drain = named(region);
    return drain == null ? 0 : drain.splits();
  }

  /** The index of the newest order that changed anything. */
  public long version() {
    return all.stream().mapToLong(it -> Math.max(it.id(), it.lostAt())).max().orElse(0);
  }

  /** The index of the newest order or step. */
  public long changedAt() {
    return all.stream().mapToLong(it -> Math.max(it.movedAt(), it.lostAt())).max().orElse(0);
  }

  public long newestSplit() {
    return all.stream().mapToLong(Drain::splitAt).max().orElse(0);
  }

  /** Whether this has been ordered already. */
  public boolean follow(Order order) {
    int region = order.plan.region();
    return destinationOf(region) == order.plan.to() && (!order.lost || isLost(region));
  }

  /** After an order at this index. Throws {@link Refused} if it does not fit. */
  public Drains after(Order order, long index, int level) {
    Drain.Plan plan = order.plan;
    if (order.lost && plan.to() == plan.region()) {
      throw Refused.invalid("A lost region's devices need another region.");
    } else if (follow(order)) {
      return this;
    } else if (order.saw != version() || plan.from() != destinationOf(plan.region())) {
      throw conflict("Another drain or undrain came first. Look at the status, and try again.");
    }
    Drain old = of(plan.region());
    if (old != null
        && (old.isAway() || old.isMoving())
        && plan.to() != plan.region()
        && !old.needs(plan.to())) {
      throw conflict(
          "The third region has devices of "
              + plan.name()
              + ". Drain it to that one, or undrain it first.");
    }
    return order.lost ? losing(plan, index, level) : planning(plan, index);
  }

  /** No step is ever taken back. */
  public Drains after(Progress news, long index) {
    Drain old = moving();
    if (old == null
        || old.id() != news.id
        || news.done > old.begun()
        || news.begun + news.done <= old.begun() + old.done()) {
      return this;
    }
    return with(
        new Drain(
            old.plan(),
            old.id(),
            news.begun,
            news.done,
            index,
            old.lostAt(),
            old.splitAt(),
            news.begunIn,
            old.splits()));
  }

  /**
   * After a restore or an override, which ends every login. A move may have got further than this
   * state knows, so it is called off, and any region may still think that it has the devices.
   */
  public Drains inAnEraFrom(long index, int level) {
    return new Drains(
        all.stream()
            .map(
                it ->
                    atOnce(
                        it.plan(),
                        it.isMoving() ? it.region() : it.to(),
                        it.lostAt(),
                        index,
                        level))
            .toList());
  }

  private Drains planning(Drain.Plan plan, long index) {
    Drain other = find(it -> it.isMoving() || (it.isAway() && plan.to() != plan.region()));
    if (other != null) {
      throw conflict(
          other.isMoving()
              ? "The devices of " + other.plan().name() + " are still moving."
              : "Only one region is drained at a time. Undrain " + other.plan().name() + " first.");
    }
    return with(
        new Drain(plan, index, 0, 0, index, 0, splitAt(plan.name()), 0, splitsOf(plan.name())));
  }

  /** Devices that the lost region kept for another go back to that one, unless it is lost too. */
  private Drains losing(Drain.Plan plan, long index, int level) {
    Drain old = of(plan.region());
    if (old != null && hasLeft(plan.region())) {
      return with(
          new Drain(
              old.plan(),
              old.id(),
              old.begun(),
              old.done(),
              old.movedAt(),
              index,
              old.splitAt(),
              0,
              old.splits()));
    }
    Drains next = with(atOnce(plan, plan.to(), index, index, level));
    for (Drain guest : all) {
      if (guest.region() != plan.region() && guest.needs(plan.region())) {
        next =
            next.with(
                guest.isLost() && guest.region() != plan.to()
                    ? atOnce(guest.plan(), plan.to(), guest.lostAt(), index, level)
                    : atOnce(guest.plan(), guest.region(), 0, index, level));
      }
    }
    if (next.destinationOf(plan.to()) != plan.to()) {
      throw conflict("That region is drained itself. Drain " + plan.name() + " to the third one.");
    }
    return next;
  }

  private Drain atOnce(Drain.Plan plan, int to, long lostAt, long index, int level) {
    int splits = Feature.PORTS_BY_TOKEN.isOnAt(level) ? splitsOf(plan.name()) + 1 : 0;
    return new Drain(plan.atOnceTo(to), index, 0, 0, index, lostAt, index, 0, splits);
  }

  private @Nullable Drain named(String region) {
    return all.isEmpty() ? null : find(it -> it.plan().name().equals(region));
  }

  private Drains with(Drain drain) {
    return new Drains(
        Stream.concat(all.stream().filter(it -> it.region() != drain.region()), Stream.of(drain))
            .sorted(Comparator.comparingInt(Drain::region))
            .toList());
  }

  private @Nullable Drain find(Predicate<Drain> wanted) {
    for (Drain drain : all) {
      if (wanted.test(drain)) {
        return drain;
      }
    }
    return null;
  }

  private static Refused conflict(String why) {
    return new Refused(Refusal.CONFLICT, why);
  }
}
