package latchkey.directory;

import java.util.List;
import java.util.stream.Stream;

/** The indexes of the locks that stand on a subject, each 0 if there is none. */
public record Locks(long byOperator, long byWrongCodes) {
  public List<Long> standing() {
    return Stream.of(byOperator, byWrongCodes).filter(index -> index != 0).toList();
  }
}
