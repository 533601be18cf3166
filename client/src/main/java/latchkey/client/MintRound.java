package latchkey.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.URI;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.api.TokenRequest;
import latchkey.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * A mint's way round the servers. Once one says that the device's region does not answer, that
 * region's own servers come first, since it may only be cut off. If none of them serves, the others
 * are asked to stand in. {@code clients/failover-cases.json} holds this and the Python client to
 * the same rules.
 */
final class MintRound implements Round {
  /** With these, a server says that its region is not working. */
  private static final Set<String> DOWN =
      Set.of(Refusal.NO_STORE.code(), Refusal.NO_LEASE.code(), Client.FOREIGN_REPLY);

  /** A busy server turns a connection away, but so does a balancer whose servers are all dead. */
  private static final int RETRIES_IF_TURNED_AWAY = 2;

  private final RollCall rollCall;
  private final Regions regions;
  private final List<URI> servers;
  private final String device;
  private final Function<TokenRequest, Transport.Request> request;
  private final Set<URI> tried = new HashSet<>();
  private final Set<URI> askedToStandIn = new HashSet<>();
  private @Nullable URI latest;
  private @Nullable String home;
  private final Map<URI, RuntimeException> failures = new HashMap<>();
  private boolean rollIsCalled;
  private int retries;

  MintRound(
      RollCall rollCall,
      Regions regions,
      List<URI> servers,
      String device,
      Function<TokenRequest, Transport.Request> request) {
    this.rollCall = rollCall;
    this.regions = regions;
    this.servers = servers;
    this.device = device;
    this.request = request;
    home = regions.homeOf(device);
  }

  @Override
  public CompletableFuture<Optional<Try>> next(@Nullable RuntimeException last) {
    String missed = last instanceof ProblemException told ? told.problem().deviceRegion() : null;
    if (missed != null) {
      home = missed;
      regions.missed(device, missed);
    }
    if (latest != null && last != null) {
      failures.put(latest, last);
    }
    if (home == null || rollIsCalled) {
      return retryOrChoose();
    }
    if (servers.stream().anyMatch(this::isUntriedAtHome)) {
      return completedFuture(choose());
    }
    rollIsCalled = true;
    return rollCall
        .callNow(servers.stream().filter(this::mayYetServeAtHome))
        .thenCompose(_ -> retryOrChoose());
  }

  /** One that was silent may have come back in a cut, where a stand-in's token is of no use. */
  private boolean mayYetServeAtHome(URI server) {
    return regions.regionOf(server) == null || (isAtHome(server) && regions.isSilentNow(server));
  }

  private boolean isUntriedAtHome(URI server) {
    return isAtHome(server) && !regions.isSilentNow(server) && !tried.contains(server);
  }

  private CompletableFuture<Optional<Try>> retryOrChoose() {
    List<URI> busy =
        servers.stream()
            .filter(
                it ->
                    isAtHome(it)
                        && failures.get(it) instanceof NoAnswerException silence
                        && silence.turnedAway())
            .toList();
    if (busy.isEmpty()
        || retries == RETRIES_IF_TURNED_AWAY
        || homeIsUp()
        || servers.stream().anyMatch(this::isUntriedAtHome)) {
      return completedFuture(choose());
    }
    retries++;
    busy.forEach(tried::remove);
    return CompletableFuture.supplyAsync(
        this::choose, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
  }

  private boolean homeIsUp() {
    return servers.stream()
        .anyMatch(
            it ->
                isAtHome(it)
                    && failures.get(it) instanceof ProblemException told
                    && !DOWN.contains(told.problem().code()));
  }

  private Optional<Try> choose() {
    List<URI> order = regions.silentLast(servers);
    if (home == null) {
      return ask(order.stream(), false);
    }
    return ask(order.stream().filter(it -> isAtHome(it) && !regions.isSilentNow(it)), false)
        .or(
            () ->
                ask(
                    order.stream().filter(it -> !isAtHome(it) && !regions.isSilentNow(it)),
                    !homeIsUp()))
        .or(() -> ask(order.stream().filter(it -> !askedToStandIn.contains(it)), false));
  }

  private Optional<Try> ask(Stream<URI> among, boolean toStandIn) {
    Set<URI> asked = toStandIn ? askedToStandIn : tried;
    URI server = among.filter(it -> !asked.contains(it)).findFirst().orElse(null);
    if (server == null) {
      return Optional.empty();
    }
    asked.add(server);
    latest = server;
    var body = new TokenRequest(device, toStandIn ? Boolean.TRUE : null);
    return Optional.of(new Try(server, rollCall.sendWhileItLives(server, request.apply(body))));
  }

  private boolean isAtHome(URI server) {
    return home != null && home.equals(regions.regionOf(server));
  }
}
