package latchkey.server.audit;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import latchkey.server.audit.CommandWords.Word;

/**
 * One command's words, and the characters of its field that are to be masked.
 *
 * @param signsAreText whether nothing in it is a redirect, whatever it looks like
 */
record MaskedCommand(List<Word> words, boolean signsAreText, BitSet hidden) {
  static final String MASK = "[secret]";

  /** Comes before a secret. */
  private static final Pattern KEYWORD =
      Pattern.compile(
          "(?!.*(?:public|host|trusted|ssh)-key$)(?:.*[-_])?"
              + "(?:passw|passwd|passwo|passwor|password|passphrase|secr|secre|secret|key|passkey|apikey|psk|psksecret|cak|pmk|token|idtoken"
              + "|pw|pass-phrase|phash|authkey|privkey|keystring|presharedkey|sharedsecret|(?:passwd|password|secret)[1-3])"
              + "|(?:-.*|auth-?|priv-?)?pass|key-(?:octet-)?str(?:in?|ing)?|key-hex|plain-text-password-value"
              + "|text-authentication|(?:auth|priv|.+-)pwd|(?:.*-)?password-l[12]|authorization:");

  private static final Pattern REDIRECT = Pattern.compile("[0-9]?>|\\$\\(|`");

  static Set<String> setOf(String spaced) {
    return Set.of(spaced.split(" "));
  }

  int size() {
    return words.size();
  }

  /** Its words from this one on, as a command of their own. */
  MaskedCommand from(int first) {
    return new MaskedCommand(words.subList(first, size()), signsAreText, hidden);
  }

  MaskedCommand upTo(int end) {
    return new MaskedCommand(words.subList(0, end), signsAreText, hidden);
  }

  /** In lower case. Empty where there is no word. */
  String word(int at) {
    return at >= 0 && at < size() ? words.get(at).text() : "";
  }

  String asTyped(int at) {
    return words.get(at).typed();
  }

  boolean startsALine(int at) {
    return words.get(at).startsALine();
  }

  boolean has(Set<String> any) {
    return words.stream().anyMatch(word -> any.contains(word.text()));
  }

  boolean isKeyword(int at) {
    return KEYWORD.matcher(word(at)).matches();
  }

  boolean isHidden(int at) {
    return hidden.get(words.get(at).end() - 1);
  }

  boolean isRedirect(int at) {
    return !signsAreText && REDIRECT.matcher(word(at)).lookingAt();
  }

  /** Whether its last word is a secret that has not been masked before. */
  boolean endsInASecret() {
    return size() > 0 && hidden.get(words.getLast().end() - 1) && !word(size() - 1).equals(MASK);
  }

  /** Gives the place of the next word. A sign that stands alone is no secret. */
  int hide(int at) {
    if (at < size() && !word(at).equals(">") && !word(at).equals(">>")) {
      hidden.set(words.get(at).start(), words.get(at).end());
    }
    return at + 1;
  }

  /** For a secret that follows so many characters in its word. */
  void hideFrom(int at, int offset) {
    hidden.set(words.get(at).start() + offset, words.get(at).end());
  }

  /** A secret with spaces in it runs to a redirect or one of these words, unless it is quoted. */
  int hidePhrase(int first, Set<String> ends) {
    int at = hide(first);
    boolean whole = word(first).matches("[\"'].*|>>?") || word(first).equals(MASK);
    while (!whole && at < size() && !ends.contains(word(at)) && !isRedirect(at)) {
      hidden.set(words.get(at - 1).end(), words.get(at).end());
      at++;
    }
    return at;
  }
}
