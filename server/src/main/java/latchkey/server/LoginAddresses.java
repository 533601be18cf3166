package latchkey.server;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import latchkey.model.Estate;
import latchkey.model.Occasion;
import latchkey.model.Rights;
import org.jspecify.annotations.Nullable;

/**
 * The rights of a shell that asks for itself, and so may name any address or none. They go by where
 * its line's live logins came from.
 *
 * @param from those addresses. Empty if the device names the address, or the shard does not say
 */
record LoginAddresses(List<String> from, Estate estate, Asker asker, long timeMs) {
  /** A shell that names none of the addresses may be from any, so it gets what all of them give. */
  @Nullable Rights rights() {
    if (isNamed()) {
      return rightsAt(asker.remoteAddress());
    }
    return Stream.concat(from.stream(), Stream.of(""))
        .flatMap(address -> Stream.ofNullable(rightsAt(address)))
        .filter(least -> from.stream().allMatch(it -> includes(rightsAt(it), least)))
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

  private static boolean includes(@Nullable Rights more, Rights fewer) {
    return more != null && more.roles().containsAll(fewer.roles());
  }

  private @Nullable Rights rightsAt(@Nullable String address) {
    return estate.rights(asker.line().user(), asker.line().device(), new Occasion(timeMs, address));
  }
}
