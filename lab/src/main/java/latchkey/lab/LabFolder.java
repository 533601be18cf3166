package latchkey.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import latchkey.config.ClusterFolder;
import latchkey.config.LabFile;

/** Where a lab keeps things. Its folder is also the one that {@code init} writes. */
record LabFolder(Path dir) {
  LabFolder {
    dir = dir.toAbsolutePath().normalize();
  }

  ClusterFolder cluster() {
    return new ClusterFolder(dir);
  }

  Path topology() {
    return dir.resolve("topology.yaml");
  }

  Path logs() {
    return dir.resolve("logs");
  }

  /** One of the files by which the lab's commands and its keeper work together. */
  Path control(String name) {
    return controls().resolve(name);
  }

  Path plan() {
    return control("plan.json");
  }

  /** Makes room for a new lab. It removes a stopped lab's files, and never anything else. */
  void clear() throws IOException {
    var own = new ArrayList<>(cluster().files());
    own.addAll(List.of(topology(), logs(), LabFile.in(dir), controls()));
    if (Files.exists(plan())) {
      Plan old = Plan.read(this);
      var processes = new Processes(this);
      if (old.processes().keySet().stream().anyMatch(id -> processes.pid(id).isPresent())) {
        throw new IllegalStateException("a lab is running in " + dir + "; 'lab down' stops it");
      }
      old.processes().keySet().stream()
          .filter(id -> !id.equals(Keeper.ID))
          .forEach(id -> Folders.delete(cluster().of(id)));
      own.forEach(Folders::delete);
    }
    for (Path path : own) {
      if (Files.exists(path)) {
        throw new IllegalArgumentException(path + " is in the way; give the lab another folder");
      }
    }
    Files.createDirectories(dir);
  }

  void createControls() throws IOException {
    Files.createDirectory(controls());
    Files.createDirectory(logs());
  }

  private Path controls() {
    return dir.resolve("control");
  }
}
