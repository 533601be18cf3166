package latchkey.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import latchkey.cli.Main;

/** Starts processes of a lab that another release has made with the code of this one. */
public final class Reinstalled {
  private Reinstalled() {}

  /** {@link Lab#start} still starts the other release. */
  public static void start(Path dir, List<String> ids, String... options) throws IOException {
    var folder = new LabFolder(dir);
    Plan plan = Plan.read(folder);
    for (String id : ids) {
      List<String> planned = plan.launch(id).command();
      List<String> command = JavaCommand.forRole("command");
      planned.stream()
          .filter(flag -> flag.startsWith("-XX:ActiveProcessorCount"))
          .forEach(command::add);
      command.addAll(planned.subList(planned.indexOf(Main.class.getName()), planned.size()));
      command.addAll(List.of(options));
      new Processes(folder).launch(id, command);
    }
  }
}
