package latchkey.cli;

import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The independent check's directed scenarios and random sequences. */
class IndependentScenariosIT {
  @Test
  void everyScenarioHolds(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    new IndependentCheck(dir).passes("scenarios");
  }
}
