package latchkey.cli.imports;

/** One pattern or record has no equivalent. The message is a clause that says why. */
final class UntranslatableException extends RuntimeException {
  UntranslatableException(String why) {
    super(why);
  }
}
