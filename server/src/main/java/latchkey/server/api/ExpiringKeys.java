package latchkey.server.api;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import latchkey.api.ClusterReply.Expiry;
import latchkey.feed.View;
import latchkey.model.marks.Subject;

/** Finds the keys and passwords that are about to expire, or have and are still listed. */
final class ExpiringKeys {
  /** As for certificates. */
  private static final long NOTICE_MS = Duration.ofDays(21).toMillis();

  private ExpiringKeys() {}

  /** The soonest first. It reads every account. */
  static List<Expiry> in(View view, long nowMs) {
    return view.estate()
        .accounts()
        .values()
        .<Expiry>mapMulti(
            (account, found) ->
                account
                    .keys()
                    .forEach(
                        key -> {
                          Subject id = Subject.key(account.principal().name(), key.serial());
                          if (key.limit(Long.MAX_VALUE) < nowMs + NOTICE_MS
                              && !view.marks().isRevokedForGood(id)) {
                            found.accept(
                                new Expiry(id.id(), Instant.ofEpochMilli(key.expiresAtMs())));
                          }
                        }))
        .sorted(Comparator.comparing(Expiry::at).thenComparing(Expiry::key))
        .toList();
  }
}
