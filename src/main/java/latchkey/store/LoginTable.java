package latchkey.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard's logins in the order of their numbers.
 *
 * <p>Devices that send no stop records leave millions, and a snapshot must not stall the loop to
 * copy them. So they lie in pages, which a snapshot shares until one is next changed.
 */
final class LoginTable {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  private static final class Page {
    @Nullable Login[] slots = new Login[PAGE_SIZE];
    int count;
    boolean shared;
  }

  private final NavigableMap<Long, Page> pages = new TreeMap<>();

  /** Adds the login, or replaces the one with its number. */
  void put(Login login) {
    set(login.number(), login);
  }

  void remove(Login login) {
    set(login.number(), null);
  }

  void clear() {
    pages.clear();
  }

  /** At most {@code limit} logins, from the one after this number on. */
  List<Login> after(long number, int limit) {
    var found = new ArrayList<Login>();
    for (Page page : pages.tailMap(number >> PAGE_BITS, true).values()) {
      for (Login login : page.slots) {
        if (found.size() == limit) {
          return found;
        }
        if (login != null && login.number() > number) {
          found.add(login);
        }
      }
    }
    return found;
  }

  /** Every login as it is now. Any thread may ask for them later. */
  Supplier<List<Login>> freeze() {
    var frozen = new ArrayList<@Nullable Login[]>(pages.size());
    for (Page page : pages.values()) {
      page.shared = true;
      frozen.add(page.slots);
    }
    return () -> frozen.stream().flatMap(Arrays::stream).filter(Objects::nonNull).toList();
  }

  private void set(long number, @Nullable Login login) {
    Page page = pages.computeIfAbsent(number >> PAGE_BITS, _ -> new Page());
    if (page.shared) {
      page.slots = page.slots.clone();
      page.shared = false;
    }
    int at = (int) (number % PAGE_SIZE);
    page.count += (login == null ? 0 : 1) - (page.slots[at] == null ? 0 : 1);
    page.slots[at] = login;
    if (page.count == 0) {
      pages.remove(number >> PAGE_BITS);
    }
  }
}
