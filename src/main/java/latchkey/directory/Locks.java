package latchkey.directory;

import java.util.List;
import java.util.stream.Stream;

/**
 * The numbers of the locks that stand on a subject, each 0 if there is none. An operator's lock has
 * the index that it was saved at. A wrong-code lock is numbered by its time.
 */
public record Locks(long byOperator, long byWrongCodes) {
  public List<Long> standing() {
    return Stream.of(byOperator, byWrongCodes).filter(index -> index != 0).toList();
  }
}
