package latchkey.simulation.world;

import java.util.List;
import latchkey.model.Drain;

/** What {@code latchkey drain} and {@code latchkey undrain} ask of one server. */
public record Drainage(Server server) {
  /** Gives what is in the way. A region's own name takes its devices back. */
  public Attempt<List<String>> order(Region region, Region to, boolean lost) {
    return server.ask(
        broker ->
            broker
                .draining()
                .order(Population.adminSignIn(), region.number(), to.number(), lost, "desk"),
        _ -> Outcome.DONE);
  }

  /** The one that this server knows to be under way, or null. */
  public Drain moving() {
    return server.view().drains().moving();
  }
}
