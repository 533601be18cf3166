package latchkey.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import latchkey.client.Regions;

/**
 * Carries what one run of the command has learnt about a cluster's servers to the next. That only
 * saves time, so a file that cannot be read or written is no error.
 */
final class KnownRegions {
  private final SeenFile file;
  private final Regions regions;
  private final Regions.Saved atFirst;

  KnownRegions(Path ca) throws IOException {
    file = SeenFile.ofCluster("regions", ca);
    regions = new Regions(read(), InstantSource.system());
    atFirst = regions.saved();
  }

  Regions regions() {
    return regions;
  }

  void save() {
    Regions.Saved now = regions.saved();
    try {
      if (!now.equals(atFirst)) {
        file.write(now);
      }
    } catch (IOException _) {
      // Jobs often run with no home that they may write to.
    }
  }

  private Regions.Saved read() {
    try {
      return file.read(Regions.Saved.class, it -> it).orElse(Regions.Saved.NOTHING);
    } catch (IOException _) {
      return Regions.Saved.NOTHING;
    }
  }
}
