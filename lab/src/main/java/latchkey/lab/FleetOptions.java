package latchkey.lab;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that size a fleet, as a picocli mixin. */
public final class FleetOptions {
  @Option(names = "--devices", paramLabel = "N", description = "Devices in all (default 42).")
  private @Nullable Integer devices;

  @Option(names = "--engineers", paramLabel = "N", description = "Engineers (default 20).")
  private @Nullable Integer engineers;

  @Option(names = "--jobs", paramLabel = "N", description = "Jobs (default 20).")
  private @Nullable Integer jobs;

  @Option(
      names = "--region-share",
      split = ",",
      paramLabel = "W",
      description = "How the devices divide among the three regions (default 1,1,1).")
  private @Nullable List<Double> regionShare;

  @Option(names = "--no-fallback", description = "Give every device no_fallback: true.")
  private boolean noFallback;

  /** That size, except for what the command line gave. */
  public FleetSize over(FleetSize size) {
    return new FleetSize(
        requireNonNullElse(devices, size.devices()),
        requireNonNullElse(engineers, size.engineers()),
        requireNonNullElse(jobs, size.jobs()),
        requireNonNullElse(regionShare, size.regionShare()),
        noFallback || size.noFallback());
  }
}
