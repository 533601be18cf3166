package latchkey.server.decide;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.estate.Estate;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Rights;
import org.jspecify.annotations.Nullable;

/**
 * The rights of a shell that asks for itself, and so may name any address or none. They go by where
 * its line's live logins came from.
 *
 * @param from those addresses. Empty if the device names the address, or the shard does not say
 */
record LoginAddresses(List<String> from, Estate estate, Asker asker, long timeMs) {
  /**
   * A shell that names none of the addresses may be from any, or be an ended login's from the one
   * that it names. So it gets what all of those give.
   */
  @Nullable Rights rights() {
    if (isNamed()) {
      return rightsAt(asker.remoteAddress());
    }
    List<String> possible =
        Stream.concat(
                from.stream(), Stream.of(asker.remoteAddress()).filter(LoginAddresses::isAnAddress))
            .toList();
    return Stream.concat(possible.stream(), Stream.of(""))
        .flatMap(address -> Stream.ofNullable(rightsAt(address)))
        .filter(least -> possible.stream().allMatch(it -> includes(rightsAt(it), least)))
        .findFirst()
        .orElse(null);
  }

  /** Whether a login that has come since the shard's answer could make a difference. */
  boolean needsTheShard() {
    return !isNamed() && !Objects.equals(rightsAt(null), rightsAt(""));
  }

  private boolean isNamed() {
    return from.isEmpty() || from.contains(asker.remoteAddress());
  }

  private static boolean isAnAddress(String named) {
    try {
      return Prefix.parse(named).isHost();
    } catch (Refused _) {
      return false;
    }
  }

  private static boolean includes(@Nullable Rights more, Rights fewer) {
    return more != null && more.roles().containsAll(fewer.roles());
  }

  private @Nullable Rights rightsAt(@Nullable String address) {
    return estate.rights(
        asker.line().user(),
        asker.line().device(),
        new Occasion(timeMs, address, asker.line().isForAnEmergency()));
  }
}
