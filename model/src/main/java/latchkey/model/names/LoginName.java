package latchkey.model.names;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Digest;
import latchkey.model.Names;
import latchkey.model.credentials.SignIn;
import latchkey.model.platforms.Platform;
import latchkey.wire.Feature;

/**
 * The name that is typed at a device: a principal's own, or that with a suffix. Each suffix has
 * lines of its own. It is a tag from feature level 5, and a number below that.
 *
 * <p>Such a name is spelt {@code alice+k7m2q9xd}, or {@code _alice.k7m2q9xd} where {@code useradd}
 * must take it. If that is too long for the device, the principal is abbreviated to its first
 * characters and some letters of its hash, as in {@code svc-conf+hqzkxwpfbmak7m2q9xd}. No
 * principal's name has a {@code +} or starts with {@code _}. Every spelling is read on every
 * device, and names the same lines.
 *
 * @param number 0 for the plain name; otherwise its number, or its tag as {@link Tags} packs it
 */
public record LoginName(String principal, long number) {
  /** How a platform's names are spelt when they have a suffix. */
  public enum Spelling {
    /** As in {@code alice+k7m2q9xd}. */
    PLUS,
    /** As in {@code _alice.k7m2q9xd}. */
    DOT
  }

  private static final int MAX_DIGITS = 15;

  /** These hold 51 bits of a hash, and fit in 28 characters with any suffix. */
  private static final int HASH_LETTERS = 11;

  /** All that fit beside a tag in the shortest name that a platform may have. */
  static final int FEWEST_HASH_LETTERS = 5;

  /** Each principal has this many hashes, in case the first ones abbreviate others' names too. */
  static final int HASHES = 4;

  /** Whether its abbreviations may have less than a whole hash. */
  public static boolean mayCollideOn(Platform platform) {
    return platform.longestUserName() < "_a.".length() + HASH_LETTERS + Tags.LENGTH;
  }

  /**
   * The name of this sign-in on this device, for as long as nothing retires it after this index.
   */
  public static LoginName ofSignIn(SignIn signIn, String device, long index) {
    String hashed = signIn.serial() + " " + signIn.epoch() + " " + device + " " + index;
    return new LoginName(signIn.principal(), Tags.ofSignIn(Digest.of(hashed).high()));
  }

  /** The name under which no other token works. Its tag looks like a sign-in's. */
  public static LoginName ofToken(SignIn signIn, long serial) {
    String hashed = "token " + signIn.serial() + " " + serial;
    return new LoginName(signIn.principal(), Tags.ofSignIn(Digest.of(hashed).high()));
  }

  /** The name of a service's password, on every device that no mark has reached. */
  public static LoginName ofPassword(String service, long serial) {
    return new LoginName(service, Tags.ofSignIn(Digest.of("password " + serial).high()));
  }

  /** The same, on a device that was marked at this index. */
  public static LoginName ofPassword(String service, long serial, long index) {
    return new LoginName(
        service, Tags.ofSignIn(Digest.of("password " + serial + " " + index).high()));
  }

  /** The name that all of the principal's sign-ins share after a retirement at this index. */
  public static LoginName standing(String principal, long index) {
    return new LoginName(principal, Tags.standing(Digest.of(principal + " " + index).high()));
  }

  /**
   * Folds the case. Text without a well-formed suffix is taken whole as a principal's name. An
   * abbreviated name gets a principal that cannot exist, which {@link Abbreviations} can replace.
   */
  public static LoginName parse(String typed) {
    String name = Names.fold(typed);
    int plus = name.indexOf('+');
    int from = plus < 0 && name.startsWith("_") ? 1 : 0;
    int separator = from == 0 ? plus : name.lastIndexOf('.');
    if (separator <= from) {
      return new LoginName(name, 0);
    }
    long tag = Tags.atEndOf(name);
    int afterLetters = skip(name, separator + 1, 'a', 'z');
    int suffix = tag == 0 ? afterLetters : name.length() - Tags.LENGTH;
    int letters = suffix - separator - 1;
    int fewest = tag == 0 ? HASH_LETTERS : FEWEST_HASH_LETTERS;
    boolean wellFormed =
        (letters == 0 || (fewest <= letters && letters <= HASH_LETTERS))
            && (tag == 0 ? isNumber(name, suffix) : suffix <= afterLetters);
    if (!wellFormed) {
      return new LoginName(name, 0);
    }
    String hash = letters == 0 ? "" : '+' + name.substring(separator + 1, suffix);
    return new LoginName(
        name.substring(from, separator) + hash,
        tag == 0 ? Long.parseLong(name.substring(suffix)) : tag);
  }

  /** Whether it has a tag or a number. */
  public static boolean hasSuffix(String typed) {
    return (typed.indexOf('+') > 0 || typed.startsWith("_")) && !parse(typed).isPlain();
  }

  public static boolean isNumbered(String typed) {
    return hasSuffix(typed) && parse(typed).isNumbered();
  }

  /** Whether it has a number, which only feature levels 2 to 4 give out. */
  public boolean isNumbered() {
    return !isPlain() && !isTagged();
  }

  /** Whether it is a numbered name in a spelling that this feature level has. */
  public static boolean isNumberedAt(int level, String typed) {
    return isNumbered(typed)
        && (Feature.NAMES_THAT_FIT.isOnAt(level) || parse(typed).text().equals(Names.fold(typed)));
  }

  public static boolean isTag(long number) {
    return Tags.isTag(number);
  }

  public static boolean isSignInTag(long number) {
    return Tags.isOfASignIn(number);
  }

  public boolean isPlain() {
    return number == 0;
  }

  public boolean isTagged() {
    return isTag(number);
  }

  public boolean isOfASignIn() {
    return isSignInTag(number);
  }

  /** This tagged standing name, and then the 31 that are current and retired together with it. */
  public Stream<LoginName> withItsSpares() {
    return Tags.sparesOf(number).mapToObj(it -> new LoginName(principal, it));
  }

  /** Whether this is among {@link #withItsSpares} of that name. */
  public boolean isASpareOf(LoginName standing) {
    return principal.equals(standing.principal) && Tags.isASpareOf(standing.number, number);
  }

  /** This sign-in name, for logins that a region keeps in place of their device's own. */
  public LoginName heldIn(int region) {
    return new LoginName(principal, Tags.heldIn(number, region));
  }

  /** This sign-in name, for an emergency sign-in. Only emergency grants count under it. */
  public LoginName forAnEmergency() {
    return new LoginName(principal, Tags.forAnEmergency(number));
  }

  /** The place in the layout of the region that stands in under this name, or -1. */
  public int standIn() {
    return Tags.regionIn(number);
  }

  public boolean isAbbreviated() {
    return number != 0 && principal.indexOf('+') > 0;
  }

  /** Whether this is one of that principal's names. */
  public boolean canBeOf(String other) {
    return isAbbreviated()
        ? IntStream.range(0, HASHES).anyMatch(hash -> abbreviates(other, hash))
        : principal.equals(other);
  }

  /** A numbered name has only the first hash. */
  boolean abbreviates(String other, int hash) {
    return (hash == 0 || isTagged())
        && other.startsWith(principal.substring(0, principal.indexOf('+')))
        && hashLettersOf(other, hash).startsWith(hashLetters());
  }

  /** The usual spelling, whatever the device. */
  public String text() {
    return number == 0 ? principal : principal + '+' + suffix();
  }

  /** The spelling for such a device, unless {@link Abbreviations#spell} finds that taken. */
  public String textOn(Platform platform) {
    return number != 0 ? fitting(platform, 0) : text();
  }

  /** Each spelling that a mint may ever have given for such a device, the newest first. */
  public List<String> spellingsOn(Platform platform) {
    int hashes = number == 0 ? 0 : isTagged() && mayCollideOn(platform) ? HASHES : 1;
    Stream<String> fitting = IntStream.range(0, hashes).mapToObj(hash -> fitting(platform, hash));
    return Stream.concat(fitting, Stream.of(text())).distinct().toList();
  }

  /** Of an abbreviated name. */
  String hashLetters() {
    return principal.substring(principal.indexOf('+') + 1);
  }

  static String hashLettersOf(String principal, int which) {
    long hash = Digest.of(which == 0 ? principal : principal + " " + which).high() >>> 1;
    var letters = new StringBuilder();
    for (; letters.length() < HASH_LETTERS; hash /= 26) {
      letters.append((char) ('a' + hash % 26));
    }
    return letters.toString();
  }

  private String suffix() {
    return isTagged() ? Tags.text(number) : Long.toString(number);
  }

  private String fitting(Platform platform, int hash) {
    String start = platform.spelling() == Spelling.DOT ? "_" : "";
    String separator = platform.spelling() == Spelling.DOT ? "." : "+";
    String suffix = suffix();
    int room = platform.longestUserName() - start.length() - separator.length() - suffix.length();
    if (principal.length() <= room) {
      return start + principal + separator + suffix;
    }
    int letters = isTagged() ? Math.min(room - 1, HASH_LETTERS) : HASH_LETTERS;
    return start
        + principal.substring(0, Math.max(room - letters, 1))
        + separator
        + hashLettersOf(principal, hash).substring(0, letters)
        + suffix;
  }

  private static boolean isNumber(String text, int from) {
    int length = text.length() - from;
    return length > 0
        && length <= MAX_DIGITS
        && text.charAt(from) != '0'
        && skip(text, from, '0', '9') == text.length();
  }

  /** The first place from this one whose character is outside the range. */
  private static int skip(String text, int from, char lowest, char highest) {
    int at = from;
    while (at < text.length() && text.charAt(at) >= lowest && text.charAt(at) <= highest) {
      at++;
    }
    return at;
  }
}
