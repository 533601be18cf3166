package latchkey.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Runs the commands that people wait for, in a JVM that records their classes. That cache is half
 * the size of the {@link Rehearsal}'s, and a JVM loads all of its cache before it starts.
 */
public final class CommandRehearsal {
  private CommandRehearsal() {}

  /** The arguments are a lab's folder, two of its jobs, and one of its devices. */
  public static void main(String[] args) throws IOException {
    String lab = "--lab=" + args[0];
    String job = args[1];
    String device = args[3];
    Path edit = Path.of(args[0], "edit.yaml");
    Files.writeString(edit, "roles: [{name: rehearsed, privilege: 1, rules: [{permit: show}]}]\n");

    Main.run("login", job, lab);
    Main.run("token", device);
    Main.run("token", device, "--json", lab);
    Main.run("tokens", device, lab);
    Main.run("whoami");
    Main.run("access");
    Main.run("requests");
    Main.run("status", lab);
    Main.run("get", "devices", device, lab);
    Main.run("export", lab);
    Main.run("policy", "explain", job, device, "show", lab);
    Main.run("logins", "--user", job, lab);
    Main.run("audit", "--user", job, "--event", "sign_in", lab);
    Main.run("apply", edit.toString(), lab);
    Main.run("revoke", args[2], lab);
    Main.run("ssh", "--help");
    System.exit(0);
  }
}
