package latchkey.lab;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import latchkey.config.JsonFiles;
import latchkey.lab.wan.Cuts;

/** How a command tells the keeper which cuts it wants, and learns that they are in force. */
final class CutBoard {
  /** Each wish has a higher number than the last. */
  record Wish(long number, Cuts cuts) {}

  private final Path wished;
  private final Path enforced;

  CutBoard(LabFolder folder) {
    wished = folder.control("cuts.json");
    enforced = folder.control("cuts-in-force.json");
  }

  Wish wish() {
    return read(wished).orElse(new Wish(0, Cuts.NONE));
  }

  void post(Wish wish) {
    JsonFiles.write(wished, wish);
  }

  void confirm(Wish wish) {
    JsonFiles.write(enforced, wish);
  }

  boolean inForce(Wish wish) {
    return read(enforced).filter(last -> last.number() >= wish.number()).isPresent();
  }

  private static Optional<Wish> read(Path file) {
    return Files.exists(file) ? Optional.of(JsonFiles.read(file, Wish.class)) : Optional.empty();
  }
}
