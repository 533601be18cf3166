package latchkey.drill.load;

import static latchkey.drill.history.Clock.SECOND;
import static latchkey.drill.history.Clock.micros;

import java.util.List;
import latchkey.drill.load.client.Accounts;
import latchkey.drill.load.client.Accounts.Holder;
import latchkey.drill.load.client.Admin;
import latchkey.drill.load.client.Ghosts;
import latchkey.drill.load.client.SignIns;
import latchkey.drill.load.device.Site;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Fault;
import latchkey.drill.workload.RateCurve;

/** Everything in a run that is not a session: sign-ins, marks and floods, all on one thread. */
record Operations(
    Admin admin, SignIns signIns, Accounts accounts, List<Site> sites, long loginLifetimeUs) {
  private static final long IN_A_CUT_EVERY_US = 2 * SECOND;

  void start(List<Holder> alreadyRevoked) {
    Stage stage = admin.stage();
    Plan plan = stage.plan();
    var ghosts = new Ghosts(stage, admin.api());
    alreadyRevoked.forEach(ghosts::add);
    ghosts.start();
    signIns.start();
    var revoker = new Revoker(admin, accounts, ghosts, sites, loginLifetimeUs);
    stage.arrivals(
        plan.workload().revocationsPerS() / plan.part().count(),
        RateCurve.LEVEL,
        _ -> revoker.markSomething(plan.drawRegion(stage.random())));
    for (Fault fault : plan.workload().faults()) {
      if (fault.action() == Fault.Action.MARK_FLOOD) {
        var flood = new Flood(admin, accounts, ghosts, sites, fault.region());
        stage
            .reactor()
            .at(micros(fault.atS()), () -> flood.submit(plan.part().shareOf(fault.count())));
      } else if (fault.action() == Fault.Action.CUT_REGION && plan.part().number() == 1) {
        tryTheCut(fault, revoker);
      }
    }
  }

  /**
   * However low the workload's rates, a cut region is asked for a code sign-in (P4) and a change
   * (P8), first just as the cut falls. A login is revoked from outside too, for the heal (P6), and
   * a few just before the cut, which no restart within it may revive (P9).
   */
  private void tryTheCut(Fault cut, Revoker revoker) {
    Stage stage = admin.stage();
    Plan plan = stage.plan();
    long cutUs = micros(cut.atS());
    Runnable revokeFromOutside =
        () ->
            revoker.revokeLiveToken(
                plan.otherRegion(cut.region(), stage.random()),
                session ->
                    plan.region(plan.lab().devices().get(session.device()).region())
                        == cut.region());
    stage.every(
        SECOND / 4, Math.max(0, cutUs - 3 * SECOND / 2), cutUs - SECOND / 2, revokeFromOutside);
    stage.every(
        IN_A_CUT_EVERY_US,
        cutUs,
        micros(cut.atS() + cut.lengthS()),
        () -> {
          signIns.signInNextEngineer(cut.region(), stage.nowUs());
          revoker.revokeLiveToken(cut.region(), _ -> true);
          revokeFromOutside.run();
        });
  }
}
