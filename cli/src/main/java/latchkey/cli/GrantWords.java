package latchkey.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import latchkey.api.GrantSpec;
import org.jspecify.annotations.Nullable;

/** Describes a grant to people. */
final class GrantWords {
  private GrantWords() {}

  static String forItsHolder(GrantSpec grant) {
    String devices = joined(grant.deviceGroups(), grant.devices());
    String none = grant.allDeviceGroups() == null ? "none" : "devices";
    var words = new ArrayList<>(List.of(grant.name() + ": role " + grant.role()));
    add(words, "on", devices.isEmpty() ? none : devices);
    add(words, "in all of", joined(grant.allDeviceGroups(), null));
    add(words, "coming from", joined(grant.fromAddresses(), null));
    add(words, "from", grant.from());
    add(words, "until", grant.until());
    add(words, "only in", Boolean.TRUE.equals(grant.emergency()) ? "an emergency" : null);
    GrantSpec.OnRequestSpec asked = grant.onRequest();
    if (asked != null) {
      add(words, "on request for up to", asked.longest());
      add(words, "if approved by", joined(asked.approvers(), asked.approverGroups()));
    }
    return String.join(" ", words);
  }

  private static void add(List<String> words, String lead, @Nullable String value) {
    if (value != null && !value.isEmpty()) {
      words.add(lead + ' ' + value);
    }
  }

  private static String joined(@Nullable List<String> some, @Nullable List<String> more) {
    return String.join(
        ", ",
        Stream.concat(Stream.ofNullable(some), Stream.ofNullable(more))
            .flatMap(List::stream)
            .toList());
  }
}
