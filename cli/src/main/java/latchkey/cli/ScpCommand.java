package latchkey.cli;

import java.util.List;
import picocli.CommandLine.Command;

/** {@code latchkey scp}, which has scp make each of its connections with {@code latchkey ssh}. */
@Command(
    description = "Copy files to or from a device with OpenSSH's scp and a fresh token.",
    customSynopsis = "latchkey scp [OPTION...] [[USER@]DEVICE:]FILE... [[USER@]DEVICE:]FILE",
    footer = "%nIt also takes the options of scp but -S, such as -O, -P and -r. Exits as scp does.",
    preprocessor = OpenSshCommand.Splitter.class)
final class ScpCommand extends OpenSshCommand {
  ScpCommand() {
    super(SshWords.Program.SCP);
  }

  @Override
  public Integer call() throws Exception {
    if (!words().valuesOf('S').isEmpty()) {
      throw new IllegalArgumentException("leave out -S: another program would have no token");
    }
    String ssh = new ScriptFolder().latchkeySsh(clusterOptionsButTheKey()).toString();
    var command = new ProcessBuilder("scp", "-S", ssh).inheritIO();
    List.of(words().options(), List.of("--"), words().operands())
        .forEach(command.command()::addAll);
    cluster.key().ifPresent(key -> command.environment().put("LATCHKEY_KEY", key));
    Process scp = command.start();
    Runtime.getRuntime().addShutdownHook(new Thread(scp::destroy));
    return scp.waitFor();
  }
}
