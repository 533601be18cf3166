package latchkey.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MetricsTest {
  @Test
  void aScrapeGroupsSeriesUnderTheirFamily() {
    var metrics = new Metrics();
    metrics.counter("requests_total", "Requests.", "path", "/a", "status", "200").add(2);
    metrics.gauge("age_seconds", "Age.", () -> 1.5);
    metrics.counter("requests_total", "Requests.", "path", "/b", "status", "401").increment();
    metrics.counter("requests_total", "Requests.", "path", "/a", "status", "200").increment();

    assertThat(metrics.scrape())
        .isEqualTo(
            """
            # HELP age_seconds Age.
            # TYPE age_seconds gauge
            age_seconds 1.5
            # HELP requests_total Requests.
            # TYPE requests_total counter
            requests_total{path="/a",status="200"} 3
            requests_total{path="/b",status="401"} 1
            """);
  }
}
