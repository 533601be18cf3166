package latchkey.model;

/**
 * The name that is typed at a device: a principal's own, or that with a number, as in {@code
 * alice+1}. Each has lines of its own, so a numbered name gets past a bar without lifting it.
 *
 * @param number 0 for the plain name
 */
public record LoginName(String principal, long number) {
  /** No principal's name has it, and every platform whose rules are known allows it. */
  private static final char SEPARATOR = '+';

  private static final int MAX_DIGITS = 15;

  /** Folds the case. Text without a well-formed number is taken whole as a principal's name. */
  public static LoginName parse(String typed) {
    String name = Names.fold(typed);
    int at = name.indexOf(SEPARATOR);
    int digits = name.length() - at - 1;
    boolean numbered = at > 0 && digits > 0 && digits <= MAX_DIGITS && name.charAt(at + 1) != '0';
    for (int i = at + 1; numbered && i < name.length(); i++) {
      numbered = name.charAt(i) >= '0' && name.charAt(i) <= '9';
    }
    return numbered
        ? new LoginName(name.substring(0, at), Long.parseLong(name.substring(at + 1)))
        : new LoginName(name, 0);
  }

  public static boolean isNumbered(String typed) {
    return typed.indexOf(SEPARATOR) > 0 && parse(typed).number() != 0;
  }

  public String text() {
    return number == 0 ? principal : principal + SEPARATOR + number;
  }
}
