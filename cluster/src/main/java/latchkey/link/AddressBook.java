package latchkey.link;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last good address of each host name, so that a process outlives its name service. Any thread
 * may call it.
 *
 * <p>An old address is safe to dial, since the dialler checks whose certificate answers there.
 * Look-ups and the disk may hang, so each gets a thread, and neither waits for the other.
 */
public final class AddressBook {
  /** May block for long. */
  interface NameService {
    InetAddress find(String name) throws UnknownHostException;
  }

  /** Where the addresses outlive the process. It may block for long. */
  public interface Memory {
    default Map<String, InetAddress> read() throws IOException {
      return Map.of();
    }

    default void write(Map<String, InetAddress> addresses) throws IOException {}
  }

  private static final long FRESH_PATIENCE_MS = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(AddressBook.class);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("look-up", true));

  private final NameService names;
  private final Memory memory;
  private final Map<String, InetAddress> known = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> lookUps = new ConcurrentHashMap<>();
  private final Set<String> unresolved = new ConcurrentSkipListSet<>();
  private final Lock saving = new ReentrantLock();
  private final CompletableFuture<Void> recalled;
  private volatile Map<String, InetAddress> saved = Map.of();
  private boolean cannotSave;

  /** One that ends with its process. */
  public AddressBook() {
    this(new Memory() {});
  }

  public AddressBook(Memory memory) {
    this(InetAddress::getByName, memory);
  }

  AddressBook(NameService names, Memory memory) {
    this.names = names;
    this.memory = memory;
    recalled = runAsync(this::recall, THREADS);
    recalled.thenRunAsync(this::save, THREADS);
  }

  /** The names whose last look-up failed, in order. */
  public List<String> unresolved() {
    return List.copyOf(unresolved);
  }

  /**
   * The last good address at once, while the name is looked up for the next caller. The result is
   * unresolved if the name has never had an address.
   */
  public CompletableFuture<InetSocketAddress> find(InetSocketAddress address) {
    if (!isAName(address)) {
      return completedFuture(lastGood(address));
    }
    String name = address.getHostString();
    CompletableFuture<Void> lookedUp = lookUp(name);
    if (known.containsKey(name)) {
      return completedFuture(lastGood(address));
    }
    CompletableFuture<Void> enough =
        CompletableFuture.anyOf(recalled, lookedUp)
            .thenCompose(
                _ ->
                    known.containsKey(name)
                        ? completedFuture(null)
                        : CompletableFuture.allOf(recalled, lookedUp));
    return enough.thenApply(_ -> lastGood(address));
  }

  /**
   * For an address that is used for as long as the process runs, such as one to listen on. It waits
   * a moment for the name service before it takes the last good address.
   */
  public InetSocketAddress findFresh(InetSocketAddress address) {
    if (isAName(address)) {
      lookUp(address.getHostString())
          .copy()
          .completeOnTimeout(null, FRESH_PATIENCE_MS, MILLISECONDS)
          .join();
    }
    InetSocketAddress found = find(address).join();
    if (found.isUnresolved()) {
      throw new IllegalStateException("cannot find the address of " + address.getHostString());
    }
    return found;
  }

  private static boolean isAName(InetSocketAddress address) {
    return address.isUnresolved()
        && !NetUtil.isValidIpV4Address(address.getHostString())
        && !NetUtil.isValidIpV6Address(address.getHostString());
  }

  private InetSocketAddress lastGood(InetSocketAddress address) {
    if (!address.isUnresolved()) {
      return address;
    }
    String host = address.getHostString();
    InetAddress found = isAName(address) ? known.get(host) : InetAddress.ofLiteral(host);
    return found == null ? address : new InetSocketAddress(found, address.getPort());
  }

  /** One at a time for each name. */
  private CompletableFuture<Void> lookUp(String name) {
    return lookUps.compute(
        name,
        (_, last) -> last == null || last.isDone() ? runAsync(() -> ask(name), THREADS) : last);
  }

  private void ask(String name) {
    try {
      // Without its name, or whoever is given the address might look that up again.
      known.put(name, InetAddress.ofLiteral(names.find(name).getHostAddress()));
      if (unresolved.remove(name)) {
        LOG.info("The name {} resolves again", name);
      }
      THREADS.execute(this::save);
    } catch (UnknownHostException e) {
      if (unresolved.add(name)) {
        LOG.warn("The name {} does not resolve. Its last address is used, if it had one", name);
      }
    }
  }

  private void recall() {
    try {
      Map<String, InetAddress> found = memory.read();
      found.forEach(known::putIfAbsent);
      saved = found;
    } catch (IOException e) {
      LOG.warn("Cannot read the last addresses of other processes: {}", e.toString());
    }
  }

  /** What fails here is tried again after the next look-up. */
  private void save() {
    while (recalled.isDone() && !known.equals(saved) && saving.tryLock()) {
      try {
        Map<String, InetAddress> all = Map.copyOf(known);
        memory.write(all);
        saved = all;
        cannotSave = false;
      } catch (IOException e) {
        if (!cannotSave) {
          LOG.warn("Cannot save the addresses of other processes: {}", e.toString());
        }
        cannotSave = true;
        return;
      } finally {
        saving.unlock();
      }
    }
  }
}
