package latchkey.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.function.Consumer;
import latchkey.model.Names;

/**
 * Finds the keys of stored records where they lie in the text. Every record passes here once, so it
 * makes no objects.
 */
public abstract class KeyFinder {
  /** The fields that hold an id such as {@code token:SERIAL:PRINCIPAL:DEVICE}. */
  private static final String[] IDS = {"sign_in", "key", "token", "subject", "invitation"};

  /**
   * Takes one key. Some may repeat.
   *
   * @param folds whether its name is that text in {@linkplain Names#fold lower case}
   */
  protected abstract void found(Key.Kind kind, String text, int from, int to, boolean folds);

  /** Names the event, and each principal and device, of every line of the text. */
  public final void scan(String text) {
    for (int start = 0, end; start < text.length(); start = end + 1) {
      end = find(text, '\n', start, text.length());
      scanFields(text, start + Stored.FIELDS_AT, end);
    }
  }

  /** The same for some adjacent fields, each with its comma in front. */
  public final void scanFields(String text, int from, int end) {
    for (int at = from; at < end && text.startsWith(",\"", at); ) {
      int nameEnd = text.indexOf("\":\"", at, end);
      if (nameEnd < 0) {
        break;
      }
      int valueEnd = Stored.endOfValue(text, nameEnd + 3, end);
      field(text, at + 2, nameEnd, nameEnd + 3, valueEnd);
      at = valueEnd + 1;
    }
  }

  /** Whether these fields have the key. */
  public static boolean isIn(Key key, String fields) {
    var found = new ArrayList<Key>();
    telling(found::add).scanFields(fields, 0, fields.length());
    return found.contains(key);
  }

  /** Like lower case, but it changes some punctuation too, which lets the compiler vectorize it. */
  public static String roughly(byte[] text) {
    var folded = new byte[text.length];
    for (int i = 0; i < text.length; i++) {
      folded[i] = (byte) (text[i] | ((text[i] & 0x40) >> 1));
    }
    return new String(folded, ISO_8859_1);
  }

  static KeyFinder telling(Consumer<Key> keys) {
    return new KeyFinder() {
      @Override
      protected void found(Key.Kind kind, String text, int from, int to, boolean folds) {
        String name = text.substring(from, to);
        keys.accept(new Key(kind, folds ? Names.fold(name) : name));
      }
    };
  }

  private void field(String text, int name, int nameEnd, int value, int end) {
    if (is("event", text, name, nameEnd)) {
      found(Key.Kind.EVENT, text, value, end, false);
    } else if (is("device", text, name, nameEnd)) {
      found(Key.Kind.DEVICE, text, value, end, false);
    } else if (is("devices", text, name, nameEnd)) {
      for (int from = value, to; from < end; from = to + 1) {
        to = find(text, ' ', from, end);
        found(Key.Kind.DEVICE, text, from, to, false);
      }
    } else if (is("user", text, name, nameEnd) || is("principal", text, name, nameEnd)) {
      // alice+1 is one of alice's names.
      found(Key.Kind.USER, text, value, find(text, '+', value, end), true);
    } else {
      for (String id : IDS) {
        if (is(id, text, name, nameEnd)) {
          id(text, value, end);
        }
      }
    }
  }

  private void id(String text, int start, int end) {
    int first = find(text, ':', start, end);
    if (first == end) {
      return;
    }
    int second = find(text, ':', first + 1, end);
    if (second == end) {
      field(text, start, first, first + 1, end);
      return;
    }
    int third = find(text, ':', second + 1, end);
    found(Key.Kind.USER, text, second + 1, third, false);
    if (third < end && find(text, ':', third + 1, end) == end) {
      found(Key.Kind.DEVICE, text, third + 1, end, false);
    }
  }

  private static boolean is(String name, String text, int from, int to) {
    return to - from == name.length() && text.startsWith(name, from);
  }

  /** Gives {@code to} if the character is not there. */
  private static int find(String text, char wanted, int from, int to) {
    int at = text.indexOf(wanted, from, to);
    return at < 0 ? to : at;
  }
}
