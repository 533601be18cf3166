package latchkey.audit;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * What a store member remembers of its region's servers for as long as it has its disk. For any
 * thread.
 */
public final class Writers {
  private final Set<String> heard = ConcurrentHashMap.newKeySet();
  private final Set<String> unfinished = ConcurrentHashMap.newKeySet();
  private final Set<String> withOldFiles = ConcurrentHashMap.newKeySet();
  private final Map<String, Ranges.Range> newest = new ConcurrentHashMap<>();

  /** The newest at the last check. The stock of the next one is taken after they were synced. */
  private Ranges checkedNext = Ranges.NONE;

  private long losses;
  private volatile Consumer<Ranges> listener = _ -> {};

  /** All that it has heard from. A member that lacks one has lost what that one sent it. */
  public Set<String> heard() {
    return heard;
  }

  /** Those that may have sent some member records which the others never saw. */
  public Set<String> unfinished() {
    return unfinished;
  }

  /** Those that may have files from before members kept copies, which no member has yet. */
  public Set<String> withOldFiles() {
    return withOldFiles;
  }

  /** The last record that each has had synced here. */
  public Ranges newest() {
    return new Ranges(List.copyOf(newest.values()));
  }

  /** The listener gets each new one of the {@link #newest} before its sender is answered. */
  public void tell(Consumer<Ranges> listener) {
    this.listener = listener;
  }

  /** Takes the {@link #newest} of an earlier run, once those that were heard have been read. */
  public synchronized void recall(Ranges noted, Ranges held) {
    noted.within(held).list().reversed().forEach(it -> newest.putIfAbsent(it.server(), lastOf(it)));
    forgetSendersOf(noted.minus(held));
  }

  /** Call it at a start that cannot tell a loss of power from a disk that went back a moment. */
  public synchronized void mayHaveGoneBack() {
    heard.removeAll(unfinished);
    losses++;
  }

  /** These records from that process have been synced. */
  void took(String sender, Ranges records) {
    List<Ranges.Range> own = records.ofServer(sender).list();
    if (!own.isEmpty()) {
      Ranges.Range last = lastOf(own.getLast());
      newest.put(sender, last);
      listener.accept(new Ranges(List.of(last)));
    }
  }

  private static Ranges.Range lastOf(Ranges.Range range) {
    return new Ranges.Range(range.server(), range.run(), range.end() - 1, range.end());
  }

  /** Call it with each stock, before the next is asked for. */
  synchronized void check(Ranges held) {
    forgetSendersOf(checkedNext.minus(held));
    checkedNext = newest();
  }

  /** How often it has found records missing, and so has ceased to have heard from a server. */
  synchronized long losses() {
    return losses;
  }

  /** To the other members, the loss of a file then looks like that of a disk. */
  private void forgetSendersOf(Ranges lost) {
    for (Ranges.Range record : lost.list()) {
      heard.remove(record.server());
      newest.remove(record.server(), record);
      losses++;
    }
  }
}
