package latchkey.simulation;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs one class of scenarios for {@code scripts/plant_bugs.py}, and names those that fail. */
public final class Scenarios {
  private Scenarios() {}

  public static void main(String[] args) {
    var listener = new SummaryGeneratingListener();
    var request =
        LauncherDiscoveryRequestBuilder.request()
            .selectors(selectClass("latchkey.simulation." + args[0]))
            .build();
    LauncherFactory.create().execute(request, listener);
    for (var failure : listener.getSummary().getFailures()) {
      if (failure.getException() instanceof AssertionError) {
        System.out.printf(
            "scenario %s: %s%n", args[0], failure.getTestIdentifier().getLegacyReportingName());
      }
    }
  }
}
