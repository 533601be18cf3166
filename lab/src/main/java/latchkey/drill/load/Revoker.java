package latchkey.drill.load;

import static latchkey.drill.history.Clock.SECOND;
import static latchkey.drill.history.Mark.Subject.DEVICE;
import static latchkey.drill.history.Mark.Subject.PRINCIPAL;
import static latchkey.drill.history.Mark.Subject.SIGN_IN;
import static latchkey.drill.history.Mark.Subject.TOKEN;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.Change.Origin;
import latchkey.drill.history.Mark;
import latchkey.drill.history.Session;
import latchkey.drill.load.client.Accounts;
import latchkey.drill.load.client.Accounts.Holder;
import latchkey.drill.load.client.Admin;
import latchkey.drill.load.client.Ghosts;
import latchkey.drill.load.device.OldShell;
import latchkey.drill.load.device.Site;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Weights;
import latchkey.drill.workload.Workload;
import latchkey.wire.Feature;

/** The operator who writes single marks, and has the sessions that they hit watched. */
final class Revoker {
  private enum Aim {
    LIVE_TOKEN(30),
    EXPIRED_SHELL(20),
    UNSPENT_TOKEN(15),
    SIGN_IN(22),
    PRINCIPAL(6),
    PRINCIPAL_LOCK(3),
    DEVICE(2),
    DEVICE_LOCK(2);

    private final int percent;

    Aim(int percent) {
      this.percent = percent;
    }
  }

  private static final Weights AIMS =
      new Weights(Arrays.stream(Aim.values()).mapToDouble(aim -> aim.percent).toArray());

  /** On each thread. The other sessions that a wide mark hits just go on with their commands. */
  private static final int MOST_WATCHED = 8;

  private static final long LOCK_US = 4 * SECOND;

  /** Logouts come on top of the workload's marks, so that they displace none. */
  private static final double LOGOUTS_PER_MARK = 0.1;

  /** So do the marks on connections that stay open with no session. */
  private static final double LINGERERS_PER_MARK = 0.1;

  /** A logout must not absorb a revocation that follows it, while its shells are still probed. */
  private static final double REVOKED_LOGOUT_SHARE = 0.3;

  private static final long REVOKE_AFTER_LOGOUT_US = SECOND / 2;

  private final Stage stage;
  private final Plan plan;
  private final Admin admin;
  private final Accounts accounts;
  private final Ghosts ghosts;
  private final List<Site> sites;
  private final long loginLifetimeUs;
  private final Set<Mark> locks = new HashSet<>();

  Revoker(Admin admin, Accounts accounts, Ghosts ghosts, List<Site> sites, long loginLifetimeUs) {
    this.loginLifetimeUs = loginLifetimeUs;
    this.stage = admin.stage();
    this.plan = stage.plan();
    this.admin = admin;
    this.accounts = accounts;
    this.ghosts = ghosts;
    this.sites = sites;
  }

  void markSomething(int region) {
    Aim aim = Aim.values()[AIMS.draw(stage.random())];
    Holder holder = accounts.drawAny(stage.random());
    int device = stage.random().nextInt(plan.lab().devices().size());
    switch (aim) {
      case UNSPENT_TOKEN ->
          anySite()
              .contest(id -> revoke(Mark.revoke(TOKEN, id), region, new CompletableFuture<>()));
      case SIGN_IN, PRINCIPAL, PRINCIPAL_LOCK -> {
        if (holder != null) {
          markHolder(aim, holder, region);
        }
      }
      case DEVICE, DEVICE_LOCK -> {
        boolean lock = aim == Aim.DEVICE_LOCK && plan.part().owns(device);
        Mark mark = mark(lock, DEVICE, plan.lab().devices().get(device).name());
        submit(mark, session -> session.device() == device, region, () -> {});
      }
      case EXPIRED_SHELL -> {
        if (stage.nowUs() + loginLifetimeUs + OldShell.AFTERMATH_US < plan.durationUs()) {
          anySite()
              .outlive(loginLifetimeUs, mark -> revoke(mark, region, new CompletableFuture<>()));
        } else {
          revokeLiveToken(region, _ -> true);
        }
      }
      case LIVE_TOKEN -> revokeLiveToken(region, _ -> true);
    }
    if (stage.has(Feature.JOB_LOGOUT) && stage.chance(LOGOUTS_PER_MARK)) {
      logOutBusyJob(region);
    }
    if (stage.has(Feature.LOGIN_NAMES) && stage.chance(LINGERERS_PER_MARK)) {
      anySite().linger(mark -> revoke(mark, region, new CompletableFuture<>()));
    }
  }

  /** Its shells may outlive the logout on a shared line, so they are probed only for a while. */
  private void logOutBusyJob(int region) {
    Holder holder = accounts.drawBusy(stage.random());
    if (holder == null || plan.principal(holder.principal()).engineer()) {
      return;
    }
    String id = holder.signIn().id();
    Predicate<Session> hit = session -> session.signIn().equals(id);
    var answered = new CompletableFuture<Boolean>();
    sites.forEach(site -> site.watch(MOST_WATCHED, hit, answered, _ -> {}));
    accounts.lose(holder);
    new Admin(stage, admin.api(), holder.signIn().credential())
        .submit(
            Origin.STEADY,
            List.of(new Mark(Mark.Kind.LOGOUT, SIGN_IN, id)),
            region,
            last -> {
              answered.complete(false);
              if (last.answer() != Answer.YES) {
                return;
              }
              ghosts.add(holder);
              long laterUs = stage.nowUs() + REVOKE_AFTER_LOGOUT_US;
              if (stage.chance(REVOKED_LOGOUT_SHARE) && laterUs < plan.durationUs()) {
                stage
                    .reactor()
                    .at(laterUs, () -> submit(Mark.revoke(SIGN_IN, id), hit, region, () -> {}));
              }
            });
  }

  void revokeLiveToken(int region, Predicate<Session> among) {
    var saved = new CompletableFuture<Boolean>();
    anySite()
        .watch(
            1,
            among,
            saved,
            ids -> ids.forEach(id -> revoke(Mark.revoke(TOKEN, id), region, saved)));
  }

  private void markHolder(Aim aim, Holder holder, int region) {
    Runnable haunt = () -> ghosts.add(holder);
    if (aim == Aim.SIGN_IN) {
      String id = holder.signIn().id();
      submit(Mark.revoke(SIGN_IN, id), session -> session.signIn().equals(id), region, haunt);
    } else {
      int principal = holder.principal();
      boolean lock = aim == Aim.PRINCIPAL_LOCK && plan.part().owns(principal);
      Mark mark = mark(lock, PRINCIPAL, plan.principal(principal).name());
      submit(mark, session -> session.principal() == principal, region, haunt);
    }
  }

  /** A subject has one lock at a time, and only the part that owns it ever locks it. */
  private Mark mark(boolean lock, Mark.Subject subject, String name) {
    var mark = new Mark(Mark.Kind.LOCK, subject, name);
    return lock && locks.add(mark) ? mark : Mark.revoke(subject, name);
  }

  /** Any thread may call this. */
  private CompletableFuture<Boolean> revoke(
      Mark mark, int region, CompletableFuture<Boolean> saved) {
    Consumer<Call> settle = last -> saved.complete(last.answer() == Answer.YES);
    stage.reactor().execute(() -> admin.submit(Origin.STEADY, List.of(mark), region, settle));
    return saved;
  }

  private void submit(Mark mark, Predicate<Session> hit, int region, Runnable onSaved) {
    var saved = new CompletableFuture<Boolean>();
    sites.forEach(site -> site.watch(MOST_WATCHED, hit, saved, _ -> {}));
    admin.submit(
        Origin.STEADY,
        List.of(mark),
        region,
        last -> {
          saved.complete(last.answer() == Answer.YES);
          if (last.answer() == Answer.YES) {
            onSaved.run();
            if (mark.kind() == Mark.Kind.LOCK) {
              unlockLater(mark, last.index());
            }
          }
        });
  }

  private void unlockLater(Mark lock, long index) {
    long dueUs = stage.nowUs() + LOCK_US;
    Consumer<Call> settle =
        last -> {
          if (last.answer() == Answer.YES) {
            locks.remove(lock);
          } else {
            unlockLater(lock, index);
          }
        };
    if (stage.isOpenAt(dueUs)) {
      int region = stage.random().nextInt(Workload.REGIONS);
      stage.reactor().at(dueUs, () -> admin.unlock(lock, index, region, settle));
    }
  }

  private Site anySite() {
    return sites.get(stage.random().nextInt(sites.size()));
  }
}
