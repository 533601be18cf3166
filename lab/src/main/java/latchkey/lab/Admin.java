package latchkey.lab;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import latchkey.api.ChangesRequest;
import latchkey.api.ClusterReply;
import latchkey.api.DrainRequest;
import latchkey.api.Outcome;
import latchkey.api.SignInReply;
import latchkey.api.SignInRequest;
import latchkey.client.Client;
import latchkey.client.Drainer;
import latchkey.client.HttpsTransport;
import latchkey.config.ClusterFolder;
import latchkey.config.Grower;
import latchkey.config.LabFile;
import latchkey.config.Topology;
import latchkey.runtime.Patience;

/** What the lab asks of a cluster. It uses the API with the admin key, as any operator would. */
final class Admin implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration GROWTH_LIMIT = Duration.ofMinutes(30);
  private static final int POLLS_AT_ONCE = 32;

  private final LabFile cluster;
  private final HttpsTransport transport;

  Admin(LabFile cluster) {
    this.cluster = cluster;
    try {
      transport = new HttpsTransport(Path.of(cluster.ca()), 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Waits until each of these servers is in one of the states, and has the directory's index.
   *
   * @param watch runs between polls, and may throw to give up early
   */
  void await(
      Collection<LabFile.Server> servers,
      Set<String> states,
      long index,
      Duration limit,
      Runnable watch) {
    var waiting = new HashSet<>(servers);
    Patience.await(
        limit,
        () -> {
          watch.run();
          waiting.stream()
              .limit(POLLS_AT_ONCE)
              .collect(
                  Collectors.toMap(server -> server, server -> client(List.of(server)).status()))
              .forEach(
                  (server, poll) ->
                      answer(poll)
                          .filter(
                              status ->
                                  states.contains(status.state()) && status.markIndex() >= index)
                          .ifPresent(_ -> waiting.remove(server)));
          return waiting.isEmpty();
        },
        () -> "these do not serve: " + waiting.stream().map(LabFile.Server::id).sorted().toList());
  }

  /** Tries until the change is saved, and returns its index. */
  long apply(ChangesRequest change, Duration limit) {
    Client client = client(cluster.servers());
    var obstacle = new AtomicReference<>("the admin key does not sign in");
    return Patience.awaitValue(
        limit,
        () ->
            signIn(client)
                .map(credential -> client.apply(credential, change).join())
                .map(
                    reply -> {
                      obstacle.set("the fleet is not saved: " + reply.detail());
                      return reply.outcome() == Outcome.SAVED ? reply.index() : null;
                    }),
        obstacle::get);
  }

  /** Returns once the cluster has the topology's shards. */
  void grow(Topology topology, ClusterFolder folder, Grower.Listener listener)
      throws IOException, InterruptedException {
    Client client = client(cluster.servers());
    String credential =
        Patience.awaitValue(
            GROWTH_LIMIT, () -> signIn(client), () -> "the admin key does not sign in");
    new Grower(topology, folder, client, credential, listener).run(GROWTH_LIMIT);
  }

  /** Returns once every device has moved. */
  void drain(DrainRequest request) throws InterruptedException {
    Client client =
        client(
            cluster.regions().stream()
                .filter(it -> !it.name().equals(request.region()))
                .flatMap(it -> it.servers().stream())
                .toList());
    String credential =
        Patience.awaitValue(
            GROWTH_LIMIT, () -> signIn(client), () -> "the admin key does not sign in");
    new Drainer(client, credential, request, _ -> {}).run(GROWTH_LIMIT);
  }

  /** The one of these members that says it leads, as seen from the first region that finds one. */
  Optional<String> leader(Collection<String> memberIds) {
    return cluster.regions().stream()
        .filter(region -> holdsAny(region, memberIds))
        .map(region -> client(region.servers()))
        .flatMap(
            client ->
                signIn(client).flatMap(credential -> answer(client.cluster(credential))).stream())
        .flatMap(reply -> reply.regions().stream())
        .flatMap(region -> region.processes().stream())
        .filter(node -> memberIds.contains(node.id()) && node.state().equals("leader"))
        .map(ClusterReply.Node::id)
        .findFirst();
  }

  private static boolean holdsAny(LabFile.Region region, Collection<String> memberIds) {
    return memberIds.contains(region.directory().id())
        || region.stores().stream().anyMatch(store -> memberIds.contains(store.id()));
  }

  private Optional<String> signIn(Client client) {
    return answer(client.signIn(SignInRequest.withKey(cluster.adminKey())))
        .map(SignInReply::credential);
  }

  private Client client(List<LabFile.Server> servers) {
    return new Client(
        transport,
        servers.stream().map(server -> URI.create(server.api())).toList(),
        STATUS_TIMEOUT);
  }

  private static <T> Optional<T> answer(CompletableFuture<T> call) {
    return call.thenApply(Optional::of).exceptionally(_ -> Optional.empty()).join();
  }

  @Override
  public void close() {
    transport.close();
  }
}
