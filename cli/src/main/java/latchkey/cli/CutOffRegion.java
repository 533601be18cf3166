package latchkey.cli;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import latchkey.api.StatusReply;
import latchkey.client.Client;
import latchkey.client.EmergencyClient;
import latchkey.client.NoAnswerException;
import latchkey.client.ProblemException;
import latchkey.client.Transport;
import latchkey.model.Names;
import org.jspecify.annotations.Nullable;

/**
 * The region that an emergency command is for, among those whose servers it was given.
 *
 * @param servers those of the region that answer and hold a lease
 * @param others the other regions that are cut off too
 */
record CutOffRegion(String name, List<EmergencyClient> servers, List<String> others) {
  private static final Duration PATIENCE = Duration.ofSeconds(4);
  private static final List<String> CUT_OFF = List.of("cut", "stale");

  /** The wanted one, or else the first that is cut off. It asks all servers at once. */
  static CutOffRegion among(List<URI> all, Transport transport, @Nullable String wanted) {
    List<CompletableFuture<StatusReply>> asked =
        all.stream().map(it -> new Client(transport, List.of(it), PATIENCE).status()).toList();
    var cutOff = new LinkedHashMap<String, List<EmergencyClient>>();
    var states = new LinkedHashMap<String, String>();
    for (int i = 0; i < all.size(); i++) {
      StatusReply status =
          asked
              .get(i)
              .thenApply(Optional::of)
              .exceptionally(_ -> Optional.empty())
              .join()
              .orElse(null);
      String region = status == null ? null : status.region();
      if (status != null && region != null) {
        states.putIfAbsent(region, region + " is " + status.state());
        if (CUT_OFF.contains(status.state())) {
          cutOff
              .computeIfAbsent(region, _ -> new ArrayList<>())
              .add(new EmergencyClient(transport, all.get(i)));
        }
      }
    }
    if (states.isEmpty()) {
      Connection.await(asked.getLast());
    }
    String name =
        wanted != null ? Names.fold(wanted) : cutOff.keySet().stream().findFirst().orElse("");
    List<EmergencyClient> servers = cutOff.remove(name);
    if (servers == null) {
      throw new IllegalStateException(
          "no server%s that answers is in a cut (%s). Emergency access works only there. Give that region's servers with --server, or sign in as usual"
              .formatted(wanted == null ? "" : " of " + name, String.join(", ", states.values())));
    }
    return new CutOffRegion(name, servers, List.copyOf(cutOff.keySet()));
  }

  /** Moves on to the next server for as long as a failure is the server's own. */
  <T> T atAnyServer(Function<EmergencyClient, T> work) {
    for (EmergencyClient server : servers.subList(0, servers.size() - 1)) {
      try {
        return work.apply(server);
      } catch (NoAnswerException | ProblemException failure) {
        if (!Client.anotherServerMayDo(failure) || Client.isPastTheCeiling(failure)) {
          throw failure;
        }
      }
    }
    return work.apply(servers.getLast());
  }

  /** For the user, who may have meant another. */
  Optional<String> noteOnTheOthers() {
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "This is for %s alone. For %s, give --region."
                .formatted(name, String.join(" or ", others)));
  }
}
