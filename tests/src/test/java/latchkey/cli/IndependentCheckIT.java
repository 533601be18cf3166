package latchkey.cli;

import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The independent check's load under faults. */
class IndependentCheckIT {
  private static final int CPUS_FOR_THE_FULL_LOAD = 12;

  @TempDir(cleanup = ON_SUCCESS)
  Path dir;

  @Test
  void itsCheckerCatchesEachKindOfViolation() throws Exception {
    new IndependentCheck(dir).passesItsOwnTests();
  }

  @Test
  void everyPromiseHoldsUnderFaults() throws Exception {
    Cpus.require(CPUS_FOR_THE_FULL_LOAD);
    new IndependentCheck(dir).passes("short");
  }

  @Test
  @DisabledIf(value = "takesTheFullLoad", disabledReason = "the full load covers it")
  void everyPromiseHoldsUnderALightLoadOnASmallMachine() throws Exception {
    new IndependentCheck(dir).passes("gentle");
  }

  static boolean takesTheFullLoad() {
    return Cpus.suffice(CPUS_FOR_THE_FULL_LOAD);
  }
}
