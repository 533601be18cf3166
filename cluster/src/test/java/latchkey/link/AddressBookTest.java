package latchkey.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AddressBookTest {
  private static final String NAME = "store.invalid";
  private static final InetSocketAddress STORE = InetSocketAddress.createUnresolved(NAME, 7000);

  private final Map<String, String> zone = new ConcurrentHashMap<>(Map.of(NAME, "2001:db8::1"));
  @TempDir Path dir;

  @Test
  void anAddressOutlivesTheNameServiceAndARestart() throws Exception {
    start().findFresh(STORE);
    await(() -> Files.exists(file().path()));
    zone.clear();

    AddressBook restarted = start();

    assertThat(restarted.find(STORE).get()).isEqualTo(at("2001:db8::1"));
    assertThat(restarted.findFresh(STORE)).isEqualTo(at("2001:db8::1"));
    await(() -> restarted.unresolved().contains(NAME));
  }

  @Test
  void aNameThatReturnsElsewhereIsFollowedAndNoLongerReported() throws Exception {
    AddressBook book = start();
    book.findFresh(STORE);
    zone.clear();
    await(() -> book.find(STORE).isDone() && book.unresolved().contains(NAME));

    zone.put(NAME, "192.0.2.7");

    await(() -> book.find(STORE).get().equals(at("192.0.2.7")) && book.unresolved().isEmpty());
    await(() -> at("192.0.2.7").getAddress().equals(file().read().get(NAME)));
  }

  @Test
  void aNameThatNeverResolvedIsAnError() {
    zone.clear();
    assertThatThrownBy(() -> start().findFresh(STORE)).hasMessageContaining(NAME);
  }

  @Test
  void aDamagedFileIsWrittenAgain() throws Exception {
    Files.writeString(file().path(), NAME + "=not an address\n");

    assertThat(start().findFresh(STORE)).isEqualTo(at("2001:db8::1"));
    await(() -> Files.readString(file().path()).contains("db8"));
  }

  @Test
  void aDiskThatHangsHoldsUpNoDial() throws Exception {
    var disk = new CompletableFuture<Map<String, InetAddress>>();
    var hung =
        new AddressBook.Memory() {
          @Override
          public Map<String, InetAddress> read() {
            return disk.join();
          }
        };

    assertThat(new AddressBook(this::lookUp, hung).find(STORE).get()).isEqualTo(at("2001:db8::1"));
    disk.complete(Map.of());
  }

  private AddressBook start() {
    return new AddressBook(this::lookUp, file());
  }

  private AddressFile file() {
    return new AddressFile(dir.resolve("addresses"), true);
  }

  private InetAddress lookUp(String name) throws UnknownHostException {
    String address = zone.get(name);
    if (address == null) {
      throw new UnknownHostException(name);
    }
    return InetAddress.ofLiteral(address);
  }

  private static InetSocketAddress at(String address) {
    return new InetSocketAddress(InetAddress.ofLiteral(address), STORE.getPort());
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(5);
    }
  }
}
