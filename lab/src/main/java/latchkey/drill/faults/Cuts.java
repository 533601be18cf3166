package latchkey.drill.faults;

import java.util.ArrayList;
import java.util.List;
import latchkey.drill.workload.Fault;
import latchkey.lab.Lab;

/** The cuts in force. They may overlap, so a heal spares each link that another cut still holds. */
final class Cuts {
  private final Lab lab;
  private final List<Fault> standing = new ArrayList<>();

  Cuts(Lab lab) {
    this.lab = lab;
  }

  synchronized void cut(Fault fault) {
    standing.add(fault);
    for (int other = 0; other < Lab.REGIONS.size(); other++) {
      if (severs(fault, fault.region(), other)) {
        lab.cutLink(name(fault.region()), name(other), fault.oneWay());
      }
    }
  }

  synchronized void heal(Fault fault) {
    standing.remove(fault);
    int region = fault.region();
    for (int other = 0; other < Lab.REGIONS.size(); other++) {
      boolean outward = severed(region, other);
      boolean inward = severed(other, region);
      if (severs(fault, region, other) && !(outward && inward)) {
        lab.healLink(name(region), name(other));
        if (outward) {
          lab.cutLink(name(region), name(other), true);
        } else if (inward) {
          lab.cutLink(name(other), name(region), true);
        }
      }
    }
  }

  private boolean severed(int from, int to) {
    return standing.stream()
        .anyMatch(cut -> severs(cut, from, to) || (!cut.oneWay() && severs(cut, to, from)));
  }

  private static boolean severs(Fault cut, int from, int to) {
    return from != to && cut.region() == from && (cut.peer() < 0 || cut.peer() == to);
  }

  private static String name(int region) {
    return Lab.REGIONS.get(region);
  }
}
