package latchkey.lab.demo;

import static latchkey.lab.OnCallEngineer.REPAIR;
import static latchkey.lab.demo.Answer.YES;
import static latchkey.lab.demo.Answer.no;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import latchkey.api.EmergencyCalls.SignatureRequest;
import latchkey.client.Transport;
import latchkey.config.LabFile;
import latchkey.lab.Folders;
import latchkey.lab.Lab;
import latchkey.lab.OnCallEngineer;
import latchkey.model.Refusal;
import latchkey.runtime.Patience;

/** What happens in the demo, and what each answer must be. */
final class Story {
  private static final String SHOW = "show version";
  private static final Duration DENY_WHEN_CONNECTED = Duration.ofSeconds(2);
  private static final Duration DENY_AFTER_HEAL = Duration.ofSeconds(10);
  private static final Duration RESTART = Duration.ofMinutes(2);

  private final Lab lab;
  private final Transport transport;
  private final Narrator tell;
  private final LabFile.Server west;
  private final LabFile.Server otherWest;
  private final LabFile.Server east;
  private final LabFile.Device router;
  private final User admin;
  private final User engineer;
  private final User job;
  private final Terminal engineersShell;
  private final Terminal jobsShell;
  private final OnCallEngineer onCall = new OnCallEngineer("on-call");

  Story(Lab lab, Transport transport, Narrator narrator) {
    this.lab = lab;
    this.transport = transport;
    tell = narrator;
    LabFile file = lab.file();
    west = file.region("west").servers().get(0);
    otherWest = file.region("west").servers().get(1);
    east = file.region("east").servers().get(0);
    router = file.devices().getFirst();
    admin = User.job(transport, "admin", file.adminKey());
    engineer = User.engineer(transport, file.engineers().getFirst());
    job = job(0);
    engineersShell = new Terminal(router, engineer.name, "tty1");
    jobsShell = new Terminal(router, job.name, "tty2");
  }

  void runWithoutFaults() {
    logIn();
    revoke();
    tryToRevive();
  }

  void run() {
    runWithoutFaults();
    cut();
    restart();
    heal(signInByKey());
  }

  private void logIn() {
    tell.chapter("A code signs in once, and a token logs in once");
    tell.expect(
        "engineer-0 signs in at west with a password and a code", YES, engineer.signsIn(west));
    tell.expect(
        "The same code is tried at east", no(Refusal.BAD_CREDENTIALS), engineer.signsIn(east));
    tell.expect("engineer-0 mints a token for " + router.name(), YES, engineer.mints(west, router));
    String token = engineer.token();
    tell.expect("The router redeems it over TACACS+", YES, () -> engineersShell.logIn(west, token));
    tell.expect(
        "The router resends that request to another server",
        YES,
        () -> engineersShell.logIn(otherWest, token));
    var thief = new Terminal(router, engineer.name, "tty9");
    tell.expect(
        "The token is reused, through east",
        no(Refusal.ALREADY_USED),
        () -> thief.logIn(east, token));
    tell.expect("engineer-0 runs 'show version'", YES, () -> engineersShell.run(west, SHOW));
    tell.expect(
        "engineer-0 runs 'reload'", no(Refusal.RULE), () -> engineersShell.run(west, "reload"));
  }

  private void revoke() {
    tell.chapter("A revocation stops the next command, in any region");
    logIn(job, jobsShell);
    tell.expect("job-0 runs 'show version'", YES, () -> jobsShell.run(west, SHOW));
    tell.expect("An admin signs in at east", YES, admin.signsIn(east));
    tell.expect("The admin revokes job-0 there", YES, admin.revokes(east, job));
    tell.expectWithin(
        "job-0 keeps running commands in west (limit 2 s)",
        DENY_WHEN_CONNECTED,
        no(Refusal.REVOKED),
        () -> jobsShell.run(west, SHOW));
  }

  private void tryToRevive() {
    tell.chapter("A new login revives no revoked shell, though NX-OS gives both the same port");
    LabFile.Device nexus =
        lab.file().devices().stream()
            .filter(it -> it.platform().equals("nxos"))
            .findFirst()
            .orElseThrow();
    User runner = job(2);
    Terminal revoked = logInAsTold(runner, nexus);
    tell.expect("The admin revokes job-2", YES, admin.revokes(east, runner));
    tell.expectWithin(
        "job-2 keeps running commands (limit 2 s)",
        DENY_WHEN_CONNECTED,
        no(Refusal.REVOKED),
        () -> revoked.run(west, SHOW));
    Terminal fresh = logInAsTold(runner, nexus);
    tell.expect("The new shell runs 'show version'", YES, () -> fresh.run(west, SHOW));
    tell.expect("The revoked one tries again", no(Refusal.REVOKED), () -> revoked.run(west, SHOW));
  }

  private Terminal logInAsTold(User user, LabFile.Device device) {
    tell.expect(user.name + " signs in at west with its key", YES, user.signsIn(west));
    tell.expect(user.name + " mints a token for " + device.name(), YES, user.mints(west, device));
    var terminal = new Terminal(device, user.loginName(), "0");
    tell.expect("It logs in as " + user.loginName(), YES, () -> terminal.logIn(west, user.token()));
    return terminal;
  }

  private void cut() {
    tell.chapter("A cut region keeps serving, but changes nothing");
    tell.expect(
        "Beforehand, the admin gives on-call an SSH key",
        YES,
        admin.applies(west, OnCallEngineer.adding(List.of(onCall))));
    tell.act("West is cut off, silently, and notices", this::cutOffWest);
    tell.expect("engineer-0 runs 'show version'", YES, () -> engineersShell.run(west, SHOW));
    User laterJob = job(1);
    logIn(laterJob, new Terminal(router, laterJob.name, "tty3"));
    User latecomer = User.engineer(transport, lab.file().engineers().get(1));
    tell.expect(
        "engineer-1 signs in at west with a code",
        no(Refusal.NO_MAJORITY),
        latecomer.signsIn(west));
    tell.expect(
        "The admin revokes job-1 at west", no(Refusal.NO_MAJORITY), admin.revokes(west, laterJob));
    tell.expect("The admin revokes engineer-0 at east", YES, admin.revokes(east, engineer));
  }

  private void restart() {
    tell.chapter("A restart lifts no revocation, even during the cut");
    tell.act("West's servers are killed, lose their snapshots, and start", this::restartWest);
    tell.expect(
        "job-0, revoked before the cut, runs a command",
        no(Refusal.REVOKED),
        () -> jobsShell.run(west, SHOW));
    tell.expect(
        "engineer-0, whose mark west cannot have yet, runs one",
        YES,
        () -> engineersShell.run(west, SHOW));
  }

  private Terminal signInByKey() {
    tell.chapter("In a cut, the engineer on call signs in by SSH key");
    User user = User.onCall(transport, onCall);
    SignatureRequest signed =
        tell.make(
            "on-call signs a challenge of west's",
            () -> onCall.proofFor(user.inAnEmergency(west)).join());
    tell.expect("on-call sends that and a password", YES, user.signsInBy(signed, west));
    tell.expect(
        "The signature is sent again", no(Refusal.BAD_CREDENTIALS), user.signsInBy(signed, west));
    tell.expect("on-call mints a token", YES, user.mints(west, router));
    var shell = new Terminal(router, user.loginName(), "tty4");
    tell.expect("It logs in as " + user.loginName(), YES, () -> shell.logIn(west, user.token()));
    tell.expect("Its emergency grant permits '" + REPAIR + "'", YES, () -> shell.run(west, REPAIR));
    tell.expect(
        "Only its ordinary grant has 'show version'",
        no(Refusal.RULE),
        () -> shell.run(west, SHOW));
    return shell;
  }

  private void heal(Terminal emergencyShell) {
    tell.chapter("The heal brings the missed revocation");
    tell.act("The cut heals", () -> lab.heal("west"));
    tell.expectWithin(
        "engineer-0 keeps trying both of west's servers (limit 10 s)",
        DENY_AFTER_HEAL,
        no(Refusal.REVOKED),
        () -> {
          Answer first = engineersShell.run(west, SHOW);
          Answer second = engineersShell.run(otherWest, SHOW);
          return second.equals(YES) || first.equals(no(Refusal.REVOKED)) ? second : first;
        });
    tell.expect(
        "engineer-0 mints another token", no(Refusal.REVOKED), engineer.mints(west, router));
    tell.expectWithin(
        "on-call keeps using the emergency shell (limit 10 s)",
        DENY_AFTER_HEAL,
        no(Refusal.NOT_CUT),
        () -> emergencyShell.run(west, REPAIR));
  }

  private void logIn(User user, Terminal terminal) {
    tell.expect(user.name + " signs in at west with its key", YES, user.signsIn(west));
    tell.expect(user.name + " mints a token", YES, user.mints(west, router));
    tell.expect("The router redeems it", YES, () -> terminal.logIn(west, user.token()));
  }

  private void cutOffWest() {
    Patience.sleep(DENY_WHEN_CONNECTED); // The admin's last change must get there first.
    lab.cut("west");
    Patience.await(
        Duration.ofSeconds(30),
        () -> admin.at(west).status().join().state().equals("cut"),
        () -> "west has not noticed the cut");
  }

  private void restartWest() {
    List<String> ids = List.of(west.id(), otherWest.id());
    lab.kill(ids, false);
    Folders.delete(Path.of(west.snapshotDir()));
    Folders.delete(Path.of(otherWest.snapshotDir()));
    lab.start(ids);
    lab.awaitServing(ids, RESTART);
  }

  private User job(int number) {
    LabFile.Job listed = lab.file().jobs().get(number);
    return User.job(transport, listed.name(), listed.key());
  }
}
