package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import latchkey.cli.Launcher;
import latchkey.config.LabFile;

/** Devices of a lab that are real sshds, and ask it over RADIUS from addresses of their own. */
record LinuxHosts(LabFile.Server server, List<String> names) {
  private static final String SECRET = "shared-with-the-switch";

  static LinuxHosts add(Path labDir, LabFile lab, List<String> names) throws Exception {
    var hosts = new LinuxHosts(lab.region("west").servers().getFirst(), names);
    var csv =
        new StringBuilder("name,address,platform,region,secret,require_message_authenticator\n");
    for (String name : names) {
      csv.append("%s,%s,linux-radius,west,%s,false\n".formatted(name, hosts.address(name), SECRET));
    }
    Path inventory = Files.writeString(labDir.resolve("hosts.csv"), csv);
    assertThat(Launcher.run(labDir, "apply", "--lab", labDir, inventory).output())
        .contains("Saved");
    return hosts;
  }

  /** With an account for the workstation's job, which trusts its host key. */
  Sshd start(String name, Workstation station) throws Exception {
    Tool.SSHD.require();
    Tool.PAM_RADIUS.require();
    Tool.UNSHARE.require();
    Path servers =
        Files.writeString(
            station.home().resolve(name + "-radius.conf"),
            "%s %s 10 %s\n".formatted(server.radius(), SECRET, address(name)));
    String module = "pam_radius_auth.so conf=" + servers;
    var sshd = new Sshd(station.home().resolve(name), station.job().name(), module);
    station.trust(sshd.knownHostsLine());
    return sshd;
  }

  private String address(String name) {
    return "127.250.0." + (names.indexOf(name) + 1);
  }
}
