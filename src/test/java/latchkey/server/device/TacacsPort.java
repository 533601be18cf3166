package latchkey.server.device;

import latchkey.server.Broker;
import latchkey.tacacs.Clients;

/** Lets a test in another package reach what a TACACS+ listener calls, with no socket. */
public final class TacacsPort {
  private TacacsPort() {}

  public static Clients of(Broker broker) {
    return new Inventory.OverTacacs(broker, _ -> false);
  }
}
