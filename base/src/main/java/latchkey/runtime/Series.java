package latchkey.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/**
 * Short ways to declare metrics with the Prometheus client. Callbacks run at each scrape, on the
 * scraping thread. A label's values must come from a small fixed set, never from a user's text.
 */
public final class Series {
  private static final double[] SECONDS = {
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5
  };

  private Series() {}

  public static Counter counter(
      PrometheusRegistry registry, String name, String help, String... labelNames) {
    return Counter.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames)
        .withoutExemplars()
        .register(registry);
  }

  /** For counts that are kept elsewhere. */
  public static void counted(
      PrometheusRegistry registry,
      String name,
      String help,
      Consumer<CounterWithCallback.Callback> counts,
      String... labelNames) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames)
        .callback(counts)
        .register(registry);
  }

  public static void gauge(
      PrometheusRegistry registry, String name, String help, DoubleSupplier value) {
    gauges(registry, name, help, gauge -> gauge.call(value.getAsDouble()));
  }

  public static void gauges(
      PrometheusRegistry registry,
      String name,
      String help,
      Consumer<GaugeWithCallback.Callback> values,
      String... labelNames) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames)
        .callback(values)
        .register(registry);
  }

  /** A histogram of times, from a millisecond to longer than any device waits. */
  public static Histogram seconds(
      PrometheusRegistry registry, String name, String help, String... labelNames) {
    return Histogram.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames)
        .classicOnly()
        .classicUpperBounds(SECONDS)
        .withoutExemplars()
        .register(registry);
  }

  /** Everything in the registry, in Prometheus's text format. */
  public static String scrape(PrometheusRegistry registry) {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString(UTF_8);
  }
}
