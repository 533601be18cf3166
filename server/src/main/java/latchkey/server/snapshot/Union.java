package latchkey.server.snapshot;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import latchkey.feed.Mirror;
import latchkey.feed.View;
import latchkey.model.Refused;
import latchkey.wire.MalformedException;

/**
 * The longest gapless history that some snapshots prove. It is always a view that the directory
 * really had, so a key that was removed stays removed, whatever older snapshot still holds it.
 *
 * <p>It may lack marks that this server once enforced: serve from it only under a lease.
 *
 * @param unopened why each snapshot that was tried did not open, by name
 * @param beyondGap the increments that nothing leads up to
 */
public record Union(View view, Map<String, String> unopened, List<String> beyondGap) {
  public static Union of(Storage storage, Seal seal) throws IOException {
    return of(storage, seal, () -> {});
  }

  static Union of(Storage storage, Seal seal, Runnable onPage) throws IOException {
    var mirror = Mirror.ofServer();
    var unopened = new TreeMap<String, String>();
    Consumer<Span> read =
        span ->
            read(span, storage, seal, mirror, onPage)
                .ifPresent(why -> unopened.put(span.name(), why));
    var spans = Span.allIn(storage).navigableKeySet();

    // No older base can lead further than the newest that opens: its history passes through this.
    for (Span span : spans.descendingSet()) {
      if (span.isBase() && mirror.index() == 0) {
        read.accept(span);
      }
    }
    var beyondGap = new ArrayList<String>();
    for (Span span :
        spans.stream()
            .filter(span -> !span.isBase())
            .sorted(Comparator.comparingLong(Span::after))
            .toList()) {
      if (span.continues(mirror.index())) {
        read.accept(span);
      } else if (span.after() > mirror.index()) {
        beyondGap.add(span.name());
      }
    }
    return new Union(mirror.view(), unopened, beyondGap);
  }

  /** Says why, if the snapshot did not take the mirror to its end. */
  private static Optional<String> read(
      Span span, Storage storage, Seal seal, Mirror mirror, Runnable onPage) {
    try (InputStream in = storage.open(span.name())) {
      seal.read(
          span.name(),
          in,
          page -> {
            mirror.accept(page);
            onPage.run();
          });
      return mirror.index() == span.through() ? Optional.empty() : Optional.of("it is cut short");
    } catch (EOFException e) {
      return Optional.of("it is cut short");
    } catch (IOException | MalformedException | Refused e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }
}
