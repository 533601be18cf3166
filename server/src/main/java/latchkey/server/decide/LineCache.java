package latchkey.server.decide;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import latchkey.feed.Knowledge;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.marks.Minted;
import latchkey.model.platforms.Line;
import latchkey.model.policy.Policy;
import latchkey.model.policy.Rights;
import latchkey.server.Core;
import latchkey.store.logins.LineSummary;
import org.jspecify.annotations.Nullable;

/**
 * The lines that their shards have found live. Any thread may read it, and the loop changes it.
 *
 * <p>A yes names the index that its shard had. Whatever can revoke a shell on the line is either a
 * later change in the directory, which {@link latchkey.feed.Touches} shows, or a local lock. That
 * includes a newer login which takes the line's port unseen, since a mark on it names the same user
 * and device. So a yes may be kept until its login expires, if this server sees its region's locks.
 */
public final class LineCache {
  public static final int MAX_LINES = 100_000;

  /** For another region's line. */
  private static final long BRIEF_MS = 5000;

  /** A line in use is read this often, so that its shard lists it again after a stray stop. */
  private static final long REFRESH_MS = 15_000;

  /** How long a line that was closed through another server may pass here. */
  private static final long UNASKED_MS = 20_000;

  /** For this long after a close, a yes may be from a deposed leader that lacks it. */
  private static final long DEPOSED_MS = 5000;

  private static final long SWEEP_EVERY_MS = 5000;
  private static final int SWEPT_AT_A_TIME = 5000;

  /** How long a line may be idle once every session that started here has stopped. */
  private static final long AFTER_THE_LAST_STOP_MS = 5000;

  /** When the cache is full, the idlest of this many makes room. */
  private static final int CANDIDATES = 8;

  /**
   * One live line. It is renewed in place, since each new object that outlives a collection makes
   * the next pause longer. A reader may see one renewal's index with the end of the one before.
   */
  static final class Entry {
    /** What an estate was found to say of the requests from one address. */
    private record Worked(
        Estate estate,
        Device device,
        Prefix address,
        String remoteAddress,
        List<String> from,
        int period,
        long signature,
        Rights rights) {
      /** Null if the other estate may say something else. */
      @Nullable Worked carriedTo(Estate other, long timeMs) {
        return period == estate.policy().periodOf(timeMs) && other.givesTheSameAs(estate, signature)
            ? new Worked(
                other,
                device,
                address,
                remoteAddress,
                from,
                other.policy().periodOf(timeMs),
                signature,
                rights)
            : null;
      }

      boolean isFor(Asker asker, List<String> addresses, long timeMs) {
        return device.equals(asker.device())
            && address.equals(asker.address())
            && period == estate.policy().periodOf(timeMs)
            && from.equals(addresses)
            && remoteAddress.equals(asker.remoteAddress());
      }
    }

    /** Set before it leaves the cache, which it never enters again. */
    private volatile boolean isDropped;

    private volatile long markIndex;

    /** The marks up to this index were allowed for too, by their notices. */
    private volatile long known;

    private volatile long endMs;

    /** The same in group time, which may be set forward meanwhile. */
    private volatile long expiresAtMs;

    private volatile long refreshAtMs;
    private volatile long askedAtMs;
    private volatile long usedAtMs;
    private volatile @Nullable Worked worked;
    private volatile @Nullable Minted login;
    private volatile boolean countsExecs;
    private volatile List<String> from = List.of();

    /** By the records that came to this server. These two decide only how soon memory is freed. */
    private int sessions;

    private boolean seemsStopped;

    /** Whether the shard should get a chance to answer before this yes is used. */
    boolean isOld(long nowMs) {
      return nowMs - askedAtMs >= UNASKED_MS;
    }

    /** See {@link PortExecs}. */
    boolean countsExecs() {
      return countsExecs;
    }

    /** True about once in each period, so that a busy line never has to wait. */
    boolean claimRefresh(long nowMs) {
      if (nowMs < refreshAtMs) {
        return false;
      }
      refreshAtMs = nowMs + REFRESH_MS;
      return true;
    }

    /**
     * By the estate as it is now, and worked out again only when an edit may concern this user or a
     * grant begins or ends. Null if the user has no role, if the asker's address no longer has the
     * record that it was named by, or if only the shard can say where the shell is from.
     */
    @Nullable Rights rights(Estate estate, Asker asker, long timeMs) {
      Worked known = worked;
      List<String> addresses = from;
      if (known != null
          && known.isFor(asker, addresses, timeMs)
          && (known.estate() == estate
              || estate.givesTheSameAs(known.estate(), known.signature()))) {
        return known.rights();
      }
      var logins = new LoginAddresses(addresses, estate, asker, timeMs);
      Rights rights = logins.needsTheShard() ? null : logins.rights();
      Account account = estate.accounts().get(asker.line().user());
      if (rights == null
          || account == null
          || !asker.device().equals(estate.deviceAt(asker.address()))) {
        return null;
      }
      worked =
          new Worked(
              estate,
              asker.device(),
              asker.address(),
              asker.remoteAddress(),
              addresses,
              estate.policy().periodOf(timeMs),
              Policy.signatureOf(account.principal()),
              rights);
      if (isDropped) {
        worked = null;
      }
      return rights;
    }

    /** An entry would otherwise hold a whole former estate in memory. */
    private void moveOnTo(Estate estate, long timeMs) {
      Worked known = worked;
      if (known != null && known.estate() != estate) {
        worked = known.carriedTo(estate, timeMs);
      }
    }
  }

  /** Where one line was last found. It saves the look-up, and none of the checks. */
  public static class Bookmark {
    private volatile @Nullable Entry entry;
  }

  private final Map<Line, Entry> entries = new ConcurrentHashMap<>();
  private final DeadLines dead = new DeadLines();
  private final Core core;
  private Iterator<Map.Entry<Line, Entry>> candidates = Collections.emptyIterator();

  public LineCache(Core core) {
    this.core = core;
    core.loop.every(SWEEP_EVERY_MS, () -> sweep(entries.entrySet().iterator()));
  }

  /** Null unless the line is live, by a shard that had every mark that might hit it. */
  public @Nullable Entry get(Line line, long nowMs) {
    return ifLive(line, entries.get(line), nowMs);
  }

  /** The same, with a bookmark that is only ever used for this line. */
  @Nullable Entry get(Line line, Bookmark bookmark, long nowMs) {
    Entry entry = bookmark.entry;
    if (entry == null || entry.isDropped) {
      entry = entries.get(line);
      bookmark.entry = entry;
    }
    return ifLive(line, entry, nowMs);
  }

  private @Nullable Entry ifLive(Line line, @Nullable Entry entry, long nowMs) {
    if (entry == null
        || (line.standIn() >= 0 && core.distantLocks.mayLock(line))
        || core.knowledge().concerns(line, entry.markIndex, entry.known)
        || mayBeClosed(entry, nowMs)
        || !holds(line, entry, nowMs)) {
      return null;
    }
    entry.usedAtMs = nowMs;
    return entry;
  }

  /** The mark that ended the line's last known login, or null. A newer login may have come. */
  @Nullable Refusal lastMarkOn(Line line) {
    Entry entry = entries.get(line);
    return entry == null ? dead.get(line) : markOn(entry);
  }

  /** A view that is behind the shard, a notice or the sign-in may have a lock that was lifted. */
  private @Nullable Refusal markOn(Entry entry) {
    Minted login = entry.login;
    Knowledge known = core.knowledge();
    long index = known.view().index();
    return login != null
            && known.isWhole()
            && index > Math.max(entry.markIndex, entry.known)
            && index >= login.signIn().epoch()
        ? known.view().marks().revocationOf(login)
        : null;
  }

  public void put(Line line, LineSummary summary, long askedAtMs) {
    dead.note(line, summary.refusal().orElse(null));
    if (summary.refusal().isPresent() || line.isOverRadius() || isLocked(line)) {
      forget(line);
      return;
    }
    if (entries.size() >= MAX_LINES && !entries.containsKey(line)) {
      makeRoom();
    }
    long nowMs = core.loop.monotonicMs();
    boolean kept = mayKeep(line);
    Entry entry = entries.computeIfAbsent(line, _ -> new Entry());
    entry.markIndex = summary.markIndex();
    entry.known = summary.known();
    Minted login = summary.login().orElse(null);
    if (!Objects.equals(login, entry.login)) {
      entry.login = login;
    }
    entry.countsExecs = summary.counted() != 0;
    if (!summary.from().equals(entry.from)) {
      entry.from = summary.from();
    }
    entry.endMs =
        askedAtMs + (kept ? summary.liveForMs() : Math.min(BRIEF_MS, summary.liveForMs()));
    entry.expiresAtMs = kept ? core.lease.timeMs() + entry.endMs - nowMs : Long.MAX_VALUE;
    entry.refreshAtMs = askedAtMs + (kept ? REFRESH_MS : BRIEF_MS / 2);
    entry.askedAtMs = askedAtMs;
    entry.usedAtMs = nowMs;
    entry.seemsStopped = false;
  }

  public void sessionStarted(Line line) {
    Entry entry = entries.get(line);
    if (entry != null) {
      entry.sessions++;
      entry.seemsStopped = false;
    }
  }

  /** Call it once the shard has the record, which then hears of the line's next command. */
  public void sessionStopped(Line line) {
    Entry entry = entries.get(line);
    if (entry != null) {
      entry.sessions = Math.max(0, entry.sessions - 1);
      entry.seemsStopped = entry.sessions == 0;
      entry.usedAtMs = core.loop.monotonicMs();
      entry.refreshAtMs = entry.usedAtMs;
    }
  }

  public void forget(Line line) {
    entries.computeIfPresent(
        line,
        (_, entry) -> {
          entry.isDropped = true;
          entry.worked = null; // A bookmark may keep the entry, and must not keep an estate.
          return null;
        });
  }

  /** No locally locked line is ever here, so a cached command need not look for locks. */
  public void forgetLocked() {
    entries.keySet().stream().filter(this::isLocked).forEach(this::forget);
  }

  /** Only its shard can say which line a close has ended. */
  private boolean mayBeClosed(Entry entry, long nowMs) {
    return entry.isOld(nowMs) && entry.askedAtMs - DEPOSED_MS <= core.lease.closeHeardAtMs();
  }

  private boolean holds(Line line, Entry entry, long nowMs) {
    return nowMs < entry.endMs
        && core.lease.timeAt(nowMs) < entry.expiresAtMs
        && entry.markIndex >= core.mirror.touches().latest(line);
  }

  private boolean mayKeep(Line line) {
    Device device = core.view().estate().devices().get(line.device());
    return device != null
        && core.around.layout().holderOf(device, line).region()
            == core.around.layout().indexOf(core.around.self().region());
  }

  private boolean isLocked(Line line) {
    return core.localLocks().against(line) != null
        || (line.standIn() >= 0 && core.distantLocks.mayLock(line));
  }

  private void makeRoom() {
    Map.Entry<Line, Entry> idlest = nextCandidate();
    for (int i = 1; i < CANDIDATES; i++) {
      Map.Entry<Line, Entry> other = nextCandidate();
      idlest = other.getValue().usedAtMs < idlest.getValue().usedAtMs ? other : idlest;
    }
    forget(idlest.getKey());
  }

  private Map.Entry<Line, Entry> nextCandidate() {
    candidates = candidates.hasNext() ? candidates : entries.entrySet().iterator();
    return candidates.next();
  }

  private void sweep(Iterator<Map.Entry<Line, Entry>> rest) {
    long nowMs = core.loop.monotonicMs();
    Estate estate = core.view().estate();
    long timeMs = core.lease.timeAt(nowMs);
    boolean drained = !core.view().drains().all().isEmpty();
    for (int i = 0; i < SWEPT_AT_A_TIME && rest.hasNext(); i++) {
      Map.Entry<Line, Entry> next = rest.next();
      Entry entry = next.getValue();
      entry.moveOnTo(estate, timeMs);
      if (!holds(next.getKey(), entry, nowMs)
          || (entry.expiresAtMs != Long.MAX_VALUE && drained && !mayKeep(next.getKey()))
          || (entry.seemsStopped && nowMs - entry.usedAtMs > AFTER_THE_LAST_STOP_MS)) {
        dead.note(next.getKey(), markOn(entry));
        forget(next.getKey());
      }
    }
    if (rest.hasNext()) {
      core.loop.schedule(0, () -> sweep(rest));
    }
  }
}
