package latchkey.directory;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import latchkey.consensus.GroupClient;
import latchkey.consensus.Surroundings;
import latchkey.link.Lane;
import latchkey.model.Refusal;
import latchkey.model.estate.LostVeto;
import latchkey.model.policy.Role;

/**
 * For a stored sample. A witness sends such denials only after changes that are too large for one.
 */
public final class SampleDenials {
  private SampleDenials() {}

  public static CompletableFuture<Saved> sendFrom(
      Surroundings witness, LostVeto veto, Role edited) {
    var unseen = new Unseen(List.of("core"), List.of("west"), List.of(edited));
    var denials =
        new LateDenials(
            1,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            true,
            List.of(),
            Optional.empty(),
            Optional.empty(),
            List.of(veto),
            Optional.of(unseen));
    List<String> members = witness.layout().directoryMembers();
    return new GroupClient<>(witness, members, DirectoryRequest.CODEC, Refusal.UNKNOWN_OUTCOME)
        .call(() -> new DirectoryRequest.Deny(denials), Saved.class, Lane.BULK, 5000);
  }
}
