package latchkey.model.names;

import java.util.stream.LongStream;
import latchkey.model.credentials.Token;
import latchkey.model.layout.Layout;

/**
 * The eight characters that follow the principal in a login name, as a {@link LoginName#number}.
 *
 * <p>The last is a letter, so that no tag reads as one of the numbers that names had below feature
 * level 5. That letter also tells the kind, which leaves 39 bits of hash for a sign-in's tag and 37
 * for a standing one. A stand-in's tag is a sign-in's that also names a region, and keeps 34. An
 * emergency's is like a stand-in's, with the one number that no region has.
 */
public final class Tags {
  static final int LENGTH = 8;

  /** Above every number, and low enough for any JSON reader. */
  private static final long FLAG = 1L << 52;

  private static final int BITS_PER_CHARACTER = 5;
  private static final int LAST = (1 << BITS_PER_CHARACTER) - 1;
  private static final long ALL_BUT_LAST = (1L << (LENGTH * BITS_PER_CHARACTER)) - 1 - LAST;
  private static final int SIGN_IN_LETTERS = 16;
  private static final int FIRST_STANDING_LETTER = Token.ALPHABET.indexOf('w');
  private static final int STANDING_LETTERS = 4;

  private static final int FIRST_STAND_IN_LETTER = Token.ALPHABET.indexOf('t');
  private static final int STAND_IN_LETTERS = 2;
  private static final long REGION_BITS = 3L << BITS_PER_CHARACTER;

  private static final int EMERGENCY = 3;

  private Tags() {}

  static long ofSignIn(long hash) {
    return FLAG | (hash & ALL_BUT_LAST) | (hash & (SIGN_IN_LETTERS - 1));
  }

  static long standing(long hash) {
    return FLAG | (hash & ALL_BUT_LAST) | (FIRST_STANDING_LETTER + (hash & (STANDING_LETTERS - 1)));
  }

  /** The standing tags that differ from this one in their last character but one, or not at all. */
  static LongStream sparesOf(long standing) {
    return LongStream.rangeClosed(0, LAST).map(it -> standing ^ (it << BITS_PER_CHARACTER));
  }

  static boolean isASpareOf(long standing, long number) {
    return ((standing ^ number) & ~((long) LAST << BITS_PER_CHARACTER)) == 0;
  }

  static long heldIn(long ofASignIn, int region) {
    long letter = FIRST_STAND_IN_LETTER + (ofASignIn & (STAND_IN_LETTERS - 1));
    return (ofASignIn & ~(REGION_BITS | LAST)) | ((long) region << BITS_PER_CHARACTER) | letter;
  }

  /** The region that a stand-in's tag names, or -1. */
  public static int regionIn(long number) {
    int region = regionBitsIn(number);
    return region < Layout.REGIONS ? region : -1;
  }

  static long forAnEmergency(long ofASignIn) {
    return heldIn(ofASignIn, EMERGENCY);
  }

  public static boolean isForAnEmergency(long number) {
    return regionBitsIn(number) == EMERGENCY;
  }

  private static int regionBitsIn(long number) {
    long letter = (number & LAST) - FIRST_STAND_IN_LETTER;
    int region = (int) ((number & REGION_BITS) >> BITS_PER_CHARACTER);
    return isTag(number) && 0 <= letter && letter < STAND_IN_LETTERS ? region : -1;
  }

  static boolean isTag(long number) {
    return number >= FLAG;
  }

  static boolean isOfASignIn(long number) {
    return isTag(number) && ((number & LAST) < SIGN_IN_LETTERS || regionBitsIn(number) >= 0);
  }

  static String text(long tag) {
    var text = new char[LENGTH];
    for (int at = 0; at < LENGTH; at++) {
      text[LENGTH - 1 - at] =
          Token.ALPHABET.charAt((int) (tag >> (at * BITS_PER_CHARACTER)) & LAST);
    }
    return new String(text);
  }

  /** The tag that this folded text ends in, or 0. */
  static long atEndOf(String text) {
    if (text.length() < LENGTH) {
      return 0;
    }
    long tag = 0;
    for (int at = text.length() - LENGTH; at < text.length(); at++) {
      int value = Token.ALPHABET.indexOf(text.charAt(at));
      if (value < 0) {
        return 0;
      }
      tag = tag << BITS_PER_CHARACTER | value;
    }
    long standingLetter = (tag & LAST) - FIRST_STANDING_LETTER;
    boolean standing = 0 <= standingLetter && standingLetter < STANDING_LETTERS;
    return standing || isOfASignIn(FLAG | tag) ? FLAG | tag : 0;
  }
}
