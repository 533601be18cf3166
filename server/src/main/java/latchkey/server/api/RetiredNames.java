package latchkey.server.api;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import latchkey.api.RetiredNamesReply;
import latchkey.api.RetiredNamesReply.Retired;
import latchkey.feed.View;
import latchkey.model.Retirements;
import latchkey.model.Subject;
import org.jspecify.annotations.Nullable;

/** Retired plain names, in the API's words. */
final class RetiredNames {
  private static final int MOST_NAMED = 5;

  private RetiredNames() {}

  static List<Retired> in(View view) {
    Retirements all = view.retirements();
    Stream<Retired> era =
        all.era().isOpen()
            ? Stream.of(new Retired(RetiredNamesReply.ERA, all.era().retiredAt()))
            : Stream.of();
    return Stream.concat(
            era,
            all.retiredSince(Retirements.NONE)
                .map(subject -> new Retired(subject.id(), all.of(subject).retiredAt()))
                .sorted(Comparator.comparing(Retired::subject)))
        .toList();
  }

  /** Tells the author of a change which of these subjects' plain names are retired, if any are. */
  static @Nullable String noteOn(Stream<Subject> subjects, Retirements now) {
    List<Subject> retired =
        subjects.map(Subject::owner).distinct().filter(it -> now.of(it).isOpen()).toList();
    if (retired.isEmpty()) {
      return null;
    }
    Subject first = retired.getFirst();
    boolean ofADevice = first.kind() == Subject.Kind.DEVICE;
    return ("This leaves the plain login name retired for %s%s. Where shells share a line, log in under the name that comes with each token."
            + " Once no revoked shell is left open, an admin brings the plain name back with: latchkey logins close %s%s")
        .formatted(
            retired.stream().limit(MOST_NAMED).map(Subject::id).collect(joining(", ")),
            retired.size() > MOST_NAMED ? " and " + (retired.size() - MOST_NAMED) + " more" : "",
            ofADevice ? "--device " + first.device() : "--user " + first.principal(),
            retired.size() > 1 ? ", and so on" : "");
  }
}
