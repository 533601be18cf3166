package latchkey.audit;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a store member remembers of its region's servers for as long as it has its disk. For any
 * thread.
 *
 * @param heard all that it has heard from. A member that lacks one has lost what that one sent it
 * @param unfinished those that may have sent some member records which the others never saw
 */
public record Writers(Set<String> heard, Set<String> unfinished) {
  public Writers() {
    this(ConcurrentHashMap.newKeySet(), ConcurrentHashMap.newKeySet());
  }
}
