package latchkey.simulation.world;

/** All that a command shows of whose it is. Shells with one key cannot be told apart. */
public record LineKey(Box box, String name, String remoteAddress, String port) {
  public static LineKey of(Login login) {
    var caller = login.caller();
    String port = login.box().hasOwnPorts() ? caller.port() : "";
    String from = login.box().isLinux() || login.box().isJunos() ? "" : caller.remoteAddress();
    return new LineKey(login.box(), caller.user(), from, port);
  }
}
