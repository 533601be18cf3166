package latchkey.server.audit.masking;

import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.model.commands.FixedPattern;

/** Finds the secrets that are only a part of a word: in a URL, JSON, an assignment or a hash. */
final class EmbeddedSecrets {
  /** A password in a URL. Its {@code @} shows where it ends, whatever signs it holds. */
  private static final Pattern IN_A_URL = Pattern.compile("://[^\\s:/]*+:([^\\s]{1,256})@");

  private static final Pattern A_SHELL = Pattern.compile("\\b(?:r?ba|da|z)?sh ");

  private static final FixedPattern NAME_IN_JSON =
      FixedPattern.anywhere("(?i)(?:password|passwd|secret|token|api_?key)\"");

  /** The value holds nothing by which a shell could have left it. */
  private static final Pattern VALUE_IN_JSON =
      Pattern.compile(
          "\\s*+:\\s*+\"((?:\\\\[\"\\\\/]|\\$(?!\\()|[^\"'`$\\\\\\n]++)*+)\"\\s*+[,}\\]]");

  private static final String ASSIGNED_NAMES =
      "passwd|password|pass-?phrase|passcode|[_-]pwd?|secret|token|key|cak|psk|community"
          + "|credentials?|[_-]auth|community (?:cmd-arg=)?add (?:cmd-arg=)?name";

  private static final String START_OF_A_HASH = "\\$(?:[0-9][a-z]?|y|sha1)\\$";

  /** Is given a space first. {@code bypass} and {@code spin} name no secret. */
  private static final FixedPattern BEFORE_A_VALUE =
      FixedPattern.anywhere(
          "(?i:(?:(?:[^y]|[^b]y)pass|[^a-z]pin|%s)=|auth=key,)|%s"
              .formatted(ASSIGNED_NAMES, START_OF_A_HASH));

  private static final Pattern IN_A_QUERY = Pattern.compile("(?![\"'])(?:[^\\s\"&;]|;(?=\\S))++");
  private static final Pattern IN_TEXT = valueWith("\"&;");

  /** There {@code &} starts another command. */
  private static final Pattern IN_A_SHELLS_WORD = valueWith("\";");

  private static final Pattern REST_OF_A_HASH = Pattern.compile("[^\\s\"']++");
  private static final int LONGEST_PARAMETER = 43;

  private final String text;
  private final BitSet wordEnds;
  private final BitSet hidden;

  private EmbeddedSecrets(String text, BitSet wordEnds, BitSet hidden) {
    this.text = text;
    this.wordEnds = wordEnds;
    this.hidden = hidden;
  }

  /** A name in JSON is a keyword, and so a clue already. */
  static Stream<String> textClues() {
    return Stream.of(
        "://[^ ]*@", "(?:pass|pin|" + ASSIGNED_NAMES + ")=", "auth=key,", START_OF_A_HASH);
  }

  /** {@code wordEnds} has the places that no secret runs past, since a shell ends a word there. */
  static void hideIn(String text, BitSet wordEnds, BitSet hidden) {
    var secrets = new EmbeddedSecrets(text, wordEnds, hidden);
    if (text.indexOf('@') >= 0) {
      secrets.hideInUrls();
    }
    if (text.indexOf('"') >= 0) {
      secrets.hideInJson();
    }
    if (text.indexOf('=') >= 0 || text.indexOf('$') >= 0) {
      secrets.hideValuesAndHashes();
    }
  }

  /** {@code signs} are those that the value may hold, unless they end it. */
  private static Pattern valueWith(String signs) {
    return Pattern.compile("\"[^\"]*+\"|'[^']*+'|(?:[^\\s\"&;]|[" + signs + "](?=\\S))++");
  }

  /** In a shell, what follows a sign is run, so it must stay readable. */
  private void hideInUrls() {
    boolean inAShell = text.contains("sh ") && A_SHELL.matcher(text).find();
    Matcher url = IN_A_URL.matcher(text);
    for (int end = 0; url.find(end); ) {
      int wordEnd = inAShell ? wordEnds.nextSetBit(url.start(1)) : -1;
      end = wordEnd < 0 ? url.end(1) : Math.min(wordEnd, url.end(1));
      hidden.set(url.start(1), end);
    }
  }

  private void hideInJson() {
    for (int at = 0; (at = NAME_IN_JSON.startsAt(text, at, text.length())) >= 0; ) {
      Matcher value = VALUE_IN_JSON.matcher(text).region(at, text.length());
      if (value.lookingAt()) {
        hidden.set(value.start(1), value.end(1));
        at = value.end();
      }
    }
  }

  private void hideValuesAndHashes() {
    int state = BEFORE_A_VALUE.after(BEFORE_A_VALUE.start(), ' ');
    int stretch = 0;
    int stretchEnd = 0;
    boolean isAShellsWord = false;
    int lastEnd = 0;
    for (int at = 0; at < text.length(); at++) {
      if (at == stretchEnd) {
        int wordEnd = wordEnds.nextSetBit(at + 1);
        stretch = at;
        stretchEnd = wordEnd < 0 ? text.length() : wordEnd;
        // Where signs are signs, each word is a stretch of its own.
        isAShellsWord = wordEnd >= 0 && text.indexOf(' ', at + 1, stretchEnd) < 0;
      }
      state = BEFORE_A_VALUE.after(state, text.charAt(at));
      if (FixedPattern.isAMatch(state) && at >= lastEnd) {
        int searched = Math.max(stretch, lastEnd);
        int end =
            text.charAt(at) == '$'
                ? hideHash(at + 1, stretchEnd)
                : hideValue(searched, at + 1, stretchEnd, isAShellsWord);
        lastEnd = Math.max(lastEnd, end);
      }
    }
  }

  /** Gives its end, or -1 if nothing follows its prefix. */
  private int hideHash(int afterPrefix, int limit) {
    int end = endOf(REST_OF_A_HASH, afterPrefix, limit);
    if (end >= 0) {
      hidden.set(text.lastIndexOf('$', afterPrefix - 2), end);
    }
    return end;
  }

  /** Gives its end, or -1 if there is none. */
  private int hideValue(int searched, int start, int limit, boolean isAShellsWord) {
    if (text.startsWith("[withheld]", start) || text.startsWith(MaskedCommand.MASK, start)) {
      return -1;
    }
    int end = isAQuerysParameter(searched, start - 1) ? endOf(IN_A_QUERY, start, limit) : -1;
    end = end >= 0 ? end : endOf(isAShellsWord ? IN_A_SHELLS_WORD : IN_TEXT, start, limit);
    if (end >= 0) {
      hidden.set(start, end);
    }
    return end;
  }

  private boolean isAQuerysParameter(int searched, int equalsSign) {
    for (int at = equalsSign - 1; at >= searched && equalsSign - at <= LONGEST_PARAMETER; at--) {
      char letter = text.charAt(at);
      if (letter > 'z' || !(Character.isLetterOrDigit(letter) || "_.-".indexOf(letter) >= 0)) {
        return letter == '?' || letter == '&';
      }
    }
    return false;
  }

  private int endOf(Pattern pattern, int start, int limit) {
    Matcher found = pattern.matcher(text).useTransparentBounds(true).region(start, limit);
    return found.lookingAt() ? found.end() : -1;
  }
}
