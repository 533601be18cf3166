package latchkey.consensus.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A file of a member does not hold what was written to it. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedFileException(Path file, String how) {
    super(
        file
            + " is damaged: "
            + how
            + ". Move this member's whole data directory aside and start the member again;"
            + " the other two members then refill it.");
  }
}
