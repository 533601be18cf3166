package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import latchkey.config.ClusterFolder;
import latchkey.config.ClusterKeys;
import latchkey.config.Rotation.Step;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey rotate}. */
@Command(
    description = "Take one of the three steps that replace the authority or the sealing key.",
    footer = "%nEvery process must have one step before the next is taken.")
final class RotateCommand implements Callable<Integer> {
  private enum Key {
    AUTHORITY,
    KEYRING
  }

  @Parameters(index = "0", paramLabel = "KEY", description = "authority or keyring.")
  private Key key = Key.AUTHORITY;

  @Parameters(index = "1", paramLabel = "STEP", description = "add, then use, then drop.")
  private Step step = Step.ADD;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The folder that init wrote (default: ${DEFAULT-VALUE}).")
  private Path dir = Path.of("cluster");

  @Override
  public Integer call() throws IOException {
    var folder = new ClusterFolder(dir);
    if (key == Key.AUTHORITY) {
      new ClusterKeys(folder).rotateAuthority(step);
      System.out.println("Now run 'latchkey issue', and copy every process's folder.");
      if (step != Step.USE) {
        System.out.println("Give " + folder.authority() + " to every API client.");
      }
    } else {
      new ClusterKeys(folder).rotateSealingKey(step);
      System.out.println("Now run 'latchkey issue', and restart every server in turn.");
      if (step == Step.USE) {
        System.out.println(
            "Then run 'latchkey reseal', and wait a sign-in's lifetime before 'drop'.");
      }
    }
    return 0;
  }
}
