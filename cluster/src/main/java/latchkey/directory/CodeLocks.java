package latchkey.directory;

import java.util.List;

/** Some of the wrong-code locks that stand, in order of name. */
public record CodeLocks(List<Lock> locks) {
  /** {@code number} is what an unlock names. */
  public record Lock(String principal, long number) {}
}
