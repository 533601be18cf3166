package latchkey.simulation;

import static latchkey.simulation.world.Population.SWITCH;

import latchkey.simulation.world.Client;
import latchkey.simulation.world.Shell;

/** The same scenarios for clients that ignore the offered name, whose logins share one line. */
class RevokedPlainShellsTest extends RevokedShellsTest {
  @Override
  Shell connect(Client client, String principal) {
    return client.connectAs(principal, client.signIn(principal), SWITCH);
  }
}
