package latchkey.server.audit;

import java.util.HexFormat;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import latchkey.model.commands.Grammar;
import latchkey.model.credentials.Token;
import latchkey.server.audit.masking.CommandSecrets;

/**
 * Keeps credentials out of the log. People type them at user-name prompts and paste them in
 * commands.
 */
public final class Redaction {
  private static final String MASK = "[token]";
  private static final String CREDENTIAL_MASK = "[credential]";

  private static final Pattern KEY_OR_SIGN_IN =
      Pattern.compile("lk_[0-9a-f]{16}_[0-9a-f]{40}|lk1\\.[\\w-]{16,}+\\.[\\w-]{43}");

  private Redaction() {}

  /**
   * What may be logged of this field of a record. A value that was masked before stays as it is.
   */
  public static String field(String name, String value, Supplier<Grammar> ofDevice) {
    return apply(CommandSecrets.mask(name, value, ofDevice));
  }

  /**
   * True only if {@link #field} would leave this value as it is, on any platform. It allocates
   * nothing, and is true of nearly every value that has no secret.
   */
  public static boolean isClean(String name, byte[] utf8, int from, int to) {
    return !CommandSecrets.mayBeIn(name, utf8, from, to) && !mayHoldACredential(utf8, from, to);
  }

  /**
   * Each kind has a run of at least a token's length, with no character but those of {@link
   * #mayBeInACredential}. So most of a text's bytes need not be looked at.
   */
  private static boolean mayHoldACredential(byte[] text, int from, int to) {
    for (int at = from + Token.LENGTH - 1; at < to; at += Token.LENGTH) {
      if (mayBeInACredential(text[at])) {
        int start = at;
        while (start > from && mayBeInACredential(text[start - 1])) {
          start--;
        }
        while (at < to && mayBeInACredential(text[at])) {
          at++;
        }
        if (at - start >= Token.LENGTH && runMayHoldACredential(text, start, at)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean mayBeInACredential(byte letter) {
    return isLetterOrDigit(letter) || letter == '_' || letter == '-' || letter == '.';
  }

  /** An id or a hash, which is all hexadecimal digits, holds no token. */
  private static boolean runMayHoldACredential(byte[] text, int from, int to) {
    int letters = 0;
    boolean isHexadecimal = true;
    for (int at = from; at < to; at++) {
      boolean goesOn = isLetterOrDigit(text[at]);
      letters = goesOn ? letters + 1 : 0;
      isHexadecimal = !goesOn || (isHexadecimal && HexFormat.isHexDigit(text[at]));
      boolean hasAPrefix =
          text[at] == 'l'
              && at + 2 < to
              && text[at + 1] == 'k'
              && (text[at + 2] == '_' || text[at + 2] == '1');
      if (hasAPrefix || (letters >= Token.LENGTH && !isHexadecimal)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isLetterOrDigit(byte letter) {
    return letter > 0 && Character.isLetterOrDigit(letter);
  }

  /** The text with every token, job key and sign-in masked. Linear in its length. */
  public static String apply(String text) {
    if (text.length() < Token.LENGTH) {
      return text;
    }
    return withoutTokens(
        text.contains("lk") ? KEY_OR_SIGN_IN.matcher(text).replaceAll(CREDENTIAL_MASK) : text);
  }

  /** Whether {@link #apply} may have changed this text. */
  public static boolean mayHaveMasked(String text) {
    return text.contains(MASK) || text.contains(CREDENTIAL_MASK);
  }

  /** Whether {@link #field} may have changed this text. */
  public static boolean hasAMask(String text) {
    return text.indexOf('[') >= 0 && (mayHaveMasked(text) || text.contains("[secret]"));
  }

  /** Finds a token by its checksum, even where other letters touch it. */
  private static String withoutTokens(String text) {
    StringBuilder masked = null;
    int copied = 0;
    for (int end = Token.LENGTH; end <= text.length(); end++) {
      int start = end - Token.LENGTH;
      int runStart = end;
      while (runStart > start && Character.isLetterOrDigit(text.charAt(runStart - 1))) {
        runStart--;
      }
      if (runStart > start) {
        end = runStart + Token.LENGTH - 1; // no token can end sooner
      } else if (Token.mayBeMinted(text.substring(start, end))) {
        masked = masked == null ? new StringBuilder() : masked;
        masked.append(text, copied, Math.max(copied, start)).append(MASK);
        copied = end;
      }
    }
    return masked == null ? text : masked.append(text, copied, text.length()).toString();
  }
}
