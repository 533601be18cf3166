package latchkey.drill.load;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Change.Origin;
import latchkey.drill.history.Mark;
import latchkey.drill.load.client.Accounts;
import latchkey.drill.load.client.Accounts.Holder;
import latchkey.drill.load.client.Admin;
import latchkey.drill.load.client.Ghosts;
import latchkey.drill.load.device.Site;
import latchkey.drill.load.plan.Stage;

/**
 * Submits many marks in one region, batch after batch. A quarter of them name live logins, a few
 * name sign-ins in use, and the rest name nothing.
 */
record Flood(Admin admin, Accounts accounts, Ghosts ghosts, List<Site> sites, int region) {
  private static final int BATCH = 1_000;
  private static final double LIVE_TOKEN_SHARE = 0.25;
  private static final double LIVE_SIGN_IN_SHARE = 0.005;

  void submit(int count) {
    Stage stage = admin.stage();
    if (count == 0 || !stage.isOpenAt(stage.nowUs())) {
      return;
    }
    int size = Math.min(count, BATCH);
    var saved = new CompletableFuture<Boolean>();
    var tokens = new ArrayList<String>();
    var sitesLeft = new AtomicInteger(sites.size());
    int perSite = (int) Math.ceil(size * LIVE_TOKEN_SHARE / sites.size());
    for (Site site : sites) {
      site.watch(
          perSite,
          _ -> true,
          saved,
          ids ->
              stage
                  .reactor()
                  .execute(
                      () -> {
                        tokens.addAll(ids);
                        if (sitesLeft.decrementAndGet() == 0) {
                          send(size, tokens, saved, () -> submit(count - size));
                        }
                      }));
    }
  }

  private void send(
      int size, List<String> tokens, CompletableFuture<Boolean> saved, Runnable then) {
    Stage stage = admin.stage();
    var holders = new LinkedHashSet<Holder>();
    for (long i = Math.round(size * LIVE_SIGN_IN_SHARE); i > 0; i--) {
      Optional.ofNullable(accounts.drawAny(stage.random())).ifPresent(holders::add);
    }
    var marks = new ArrayList<Mark>();
    holders.forEach(holder -> marks.add(Mark.revoke(Mark.Subject.SIGN_IN, holder.signIn().id())));
    tokens.stream()
        .limit(size - marks.size())
        .forEach(id -> marks.add(Mark.revoke(Mark.Subject.TOKEN, id)));
    marks.addAll(new Filler(stage).marks(size - marks.size()));
    admin.submit(
        Origin.FLOOD,
        marks,
        region,
        last -> {
          saved.complete(last.answer() == Answer.YES);
          if (last.answer() == Answer.YES) {
            holders.forEach(ghosts::add);
          }
          then.run();
        });
  }
}
