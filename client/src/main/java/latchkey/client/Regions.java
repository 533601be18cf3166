package latchkey.client;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a client has learnt: each server's region, which servers are silent, and the regions of
 * devices that another region could not reach. It only orders a client's tries, so none of it need
 * be right. Safe for any thread.
 */
public final class Regions {
  /** All of it, for a program that keeps it between its runs. */
  public record Saved(
      Map<URI, String> servers, Map<URI, Instant> silent, Map<String, Home> devices) {
    public static final Saved NOTHING = new Saved(Map.of(), Map.of(), Map.of());

    public Saved {
      servers = Map.copyOf(servers);
      silent = Map.copyOf(silent);
      devices = Map.copyOf(devices);
    }
  }

  /** A device's region, and when another last failed to reach it. */
  public record Home(String region, Instant at) {}

  /** For this long, silence counts as that of a server which was asked just now. */
  private static final Duration FRESH = Duration.ofSeconds(30);

  /** For this long a silent server is tried last, and a device's own region first. */
  private static final Duration KEPT = Duration.ofMinutes(10);

  private static final int MOST_DEVICES = 1000;

  private final InstantSource clock;
  private final Map<URI, String> servers;
  private final Map<URI, Instant> silent;
  private final SequencedMap<String, Home> devices;
  private final Saved atFirst;
  private boolean anyAnswered;

  public Regions(Saved saved, InstantSource clock) {
    this.clock = clock;
    atFirst = saved;
    servers = new HashMap<>(saved.servers());
    silent = new HashMap<>(saved.silent());
    devices = new LinkedHashMap<>(saved.devices());
  }

  /** A run that no server answered says nothing against any: its own network may have failed. */
  public synchronized Saved saved() {
    return new Saved(servers, anyAnswered ? silent : atFirst.silent(), devices);
  }

  synchronized void learn(URI server, String region) {
    servers.put(server, region);
  }

  synchronized void answered(URI server) {
    silent.remove(server);
    anyAnswered = true;
  }

  synchronized void wasSilent(URI server) {
    silent.put(server, clock.instant());
  }

  synchronized void missed(String device, String region) {
    devices.putLast(device, new Home(region, clock.instant()));
    if (devices.size() > MOST_DEVICES) {
      devices.pollFirstEntry();
    }
  }

  synchronized @Nullable String regionOf(URI server) {
    return servers.get(server);
  }

  synchronized @Nullable String homeOf(String device) {
    Home home = devices.get(device);
    return home != null && isWithin(KEPT, home.at()) ? home.region() : null;
  }

  synchronized boolean isSilentNow(URI server) {
    return isWithin(FRESH, silent.get(server));
  }

  /** Otherwise in the same order. */
  synchronized List<URI> silentLast(List<URI> some) {
    return silent.isEmpty()
        ? some
        : some.stream().sorted(Comparator.comparing(it -> isWithin(KEPT, silent.get(it)))).toList();
  }

  private boolean isWithin(Duration span, @Nullable Instant then) {
    return then != null && Duration.between(then, clock.instant()).abs().compareTo(span) < 0;
  }
}
