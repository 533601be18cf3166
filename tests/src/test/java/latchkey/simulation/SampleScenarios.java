package latchkey.simulation;

import static java.time.Duration.ofSeconds;
import static latchkey.simulation.world.Population.BACKUP;
import static latchkey.simulation.world.Population.SWITCH;
import static latchkey.simulation.world.Region.EAST;
import static latchkey.simulation.world.Region.WEST;

import latchkey.model.Device;
import latchkey.model.Edit;
import latchkey.model.Line;
import latchkey.model.LoginName;
import latchkey.model.Mark;
import latchkey.model.Platform;
import latchkey.model.Prefix;
import latchkey.model.SignIn;
import latchkey.model.Subject;
import latchkey.model.Target;
import latchkey.server.SignIns.SignedIn;
import latchkey.simulation.world.Client;
import latchkey.simulation.world.Desk;
import latchkey.simulation.world.Habits;
import latchkey.simulation.world.Population;
import latchkey.simulation.world.Shell;
import latchkey.simulation.world.World;
import latchkey.store.StoreCommand;
import latchkey.store.shells.Scope;
import latchkey.store.shells.Seen;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Brings members into states that no test's scenario does. It runs only to make stored samples. */
class SampleScenarios {
  private final World world = World.threeRegions(1);
  private final Client west = world.region(WEST);

  @AfterEach
  void settle() {
    world.runFor(ofSeconds(10));
  }

  @Test
  void aDeviceThatTakesDisconnectsIsRemoved() {
    west.apply(
        new Edit.PutDevice(
            new Device(
                SWITCH.name(),
                SWITCH.prefix(),
                SWITCH.platform(),
                SWITCH.region(),
                SWITCH.groups(),
                SWITCH.sealedSecrets(),
                true,
                3799,
                false)));
    west.apply(new Edit.RemoveDevice(SWITCH.name()));
  }

  @Test
  void aLockedBoxFallsIntoItsNetwork() {
    Device network = Population.network(WEST, Platform.NXOS);
    Prefix address = Prefix.of(world.history().box(network, 1).address());
    west.apply(new Edit.PutDevice(Population.device("own", address, WEST, Platform.NXOS)));
    world.cutOff(WEST);
    world.runFor(ofSeconds(10));
    world.region(EAST).apply(new Edit.RemoveDevice("own"));
    long index = west.server().view().index();
    var admin = new SignIn("admin", -1, 0, index, world.scheduler().wallMs() + 60_000);
    world.history().lockHere(Subject.device("own"), admin, WEST).sendTo(west.server()).awaitYes();
    world.heal();
  }

  @Test
  void aGroupOfDevicesIsLocked() {
    new Desk(west.server()).mark("id", Mark.Kind.LOCK, new Target.Group(true, "core")).await();
  }

  @Test
  void aClosedLineIsRevoked() {
    Shell shell = west.logIn(BACKUP, SWITCH);
    west.closeLineOf(shell);
    west.revoke(shell);
    world.runFor(ofSeconds(2));
    shell.run("show version");
  }

  @Test
  void aBoxWithAClosedLineAndNoTimesGetsOwnPorts() {
    world.history().box(SWITCH).setHabits(new Habits(true, true, false, false, true));
    west.closeLineOf(west.logIn(BACKUP, SWITCH));
    west.apply(
        new Edit.PutDevice(Population.device(SWITCH.name(), SWITCH.prefix(), WEST, Platform.IOS)));
  }

  @Test
  void aLinuxPromptStaysOpen() {
    Device host = Population.device(WEST, Platform.LINUX);
    west.connect(west.signIn(BACKUP), host).exec();
  }

  @Test
  void aLineHasMoreLoginsThanItNames() {
    SignedIn signedIn = west.signIn(BACKUP);
    for (int logins = 0; logins < 300; logins++) {
      west.connect(signedIn, SWITCH).redeem();
    }
  }

  @Test
  void aDeviceConfirmsAClose() {
    west.logIn(BACKUP, SWITCH);
    var name = new LoginName(BACKUP, 0);
    Line line =
        Line.of(SWITCH.name(), SWITCH.platform().lineKind(), "", name, Client.JUMP_HOST, "tty");
    Seen seen = Seen.everythingBefore(world.scheduler().wallMs()).confirmedByTheDevice();
    var close = new StoreCommand.Close(line, Scope.LINE, seen);
    west.server().broker().roster().close(world.layout().homeOf(SWITCH), close);
  }
}
