package latchkey.server.audit;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import latchkey.model.Names;
import latchkey.server.audit.CommandWords.Word;

/**
 * Masks the passwords and keys in commands. Platforms share most of their keywords, so one set of
 * rules serves them all. It takes time in proportion to the text's length.
 */
final class CommandSecrets {
  private static final String MASK = "[secret]";

  /** Every rule needs one of these, and few commands have any. */
  private static final List<String> CLUES =
      List.of("pass", "secr", "key", "snmp", "auth", "psk", "cak", "token", "://", "$", " -");

  /** Comes before a secret, which may have spaces in it. */
  private static final Pattern KEYWORD =
      Pattern.compile(
          "(?!(?:public|host|trusted|ssh)-key$)(?:.*-)?(?:pass|passw|passwd|password|passphrase|secret|key|passkey|psk|cak)"
              + "|key-(?:octet-)?string|key-hex|plain-text-password-value|.*-token|authorization:");

  /** May stand between a keyword and its secret. */
  private static final Pattern QUALIFIER =
      Pattern.compile(
          "[0-9]{1,3}|8a|md5|sha-?[0-9]*|[hc]mac-.*|aes-?[0-9]*|3?des(?:56)?|clear|(?:un)?encrypted|text|"
              + "ascii(?:-text)?|hex(?:adecimal)?|local|remote|level|type|value|password6?|key|"
              + "config-key|password-encrypt(?:ion)?");

  /** After a keyword, these show that the command only talks about passwords or keys. */
  private static final Set<String> NO_SECRET =
      words(
          "chain generate zeroize import export pubkey-chain mypubkey storage encryption"
              + " strength-check policy minimum-length");

  /** What commands go on with after a secret. */
  private static final Set<String> AFTER_SECRET =
      words(
          "role privilege group class address hostname host port auth-port acct-port timeout"
              + " retransmit single-connection vrf use-vrf source source-address authentication"
              + " accounting prefer expire level cryptographic-algorithm start-time > >>");

  private static final Set<String> SNMP_HOST_OPTIONS =
      words("traps informs auth noauth priv clear encrypted 0 7");
  private static final Set<String> SNMP_HOST_OPTIONS_WITH_VALUE =
      words("version vrf use-vrf filter-vrf source-interface udp-port");
  private static final Set<String> FIRST_HOP = words("standby vrrp hsrp glbp nhrp");

  /** A password in a URL, an assignment, or a crypt hash. The group that matched is the secret. */
  private static final Pattern INSIDE_A_WORD =
      Pattern.compile(
          "://[^\\s:/]*+:([^\\s]{1,256})@"
              + "|(?i:pass|passwd|password|secret|token|key|community)=(?!\\[withheld])(\"[^\"]*+\"|'[^']*+'|[^\\s\"&]++)"
              + "|(\\$(?:[0-9][a-z]?|y|sha1)\\$[^\\s\"']++)");

  private final BitSet hidden = new BitSet();

  private CommandSecrets() {}

  /** The value of this field of a record, masked if the field can hold a command. */
  static String mask(String field, String value) {
    if (!field.equals("command") && !field.equals("details") && !field.equals("attributes")) {
      return value;
    }
    String folded = Names.fold(value);
    if (CLUES.stream().noneMatch(folded::contains)) {
      return value;
    }
    var secrets = new CommandSecrets();
    List<List<Word>> commands =
        switch (field) {
          case "command" -> CommandWords.ofLine(value);
          case "details" -> CommandWords.ofArguments(value);
          default -> CommandWords.ofAttributes(value);
        };
    boolean feedsPasswords = folded.contains("chpasswd") || folded.contains("| passwd");
    commands.forEach(command -> secrets.findIn(command, feedsPasswords));
    for (Matcher found = INSIDE_A_WORD.matcher(value); found.find(); ) {
      int group = found.start(1) >= 0 ? 1 : found.start(2) >= 0 ? 2 : 3;
      secrets.hidden.set(found.start(group), found.end(group));
    }
    return secrets.applyTo(value);
  }

  private void findIn(List<Word> words, boolean feedsPasswords) {
    List<String> texts = words.stream().map(Word::text).toList();
    boolean snmp = texts.stream().anyMatch(text -> text.startsWith("snmp"));
    boolean firstHop = texts.stream().anyMatch(FIRST_HOP::contains);
    Set<String> options = secretOptions(texts, snmp);
    int at = 0;
    while (at + 1 < words.size()) {
      String word = texts.get(at++);
      String next = texts.get(at);
      if (options.contains(word)) {
        hide(words, at);
      } else if (KEYWORD.matcher(word).matches() && !NO_SECRET.contains(next)) {
        at = hidePhrase(words, pastQualifiers(texts, at), word);
      } else if (snmp && word.equals("host") && at > 1 && texts.get(at - 2).startsWith("snmp")) {
        at = hide(words, pastSnmpHostOptions(texts, at + 1));
      } else if (snmp && (word.equals("community") || word.equals("auth") || word.equals("priv"))) {
        at =
            hide(
                words,
                pastQualifiers(texts, next.equals("add") || next.equals("del") ? at + 1 : at));
      } else if (word.equals("authentication")
          && (next.equals("text")
              || (firstHop && !next.equals("md5") && !next.startsWith("key")))) {
        at = hide(words, pastQualifiers(texts, at));
      } else if (feedsPasswords
          && (word.equals("echo") || word.equals("printf") || word.equals("<<<"))) {
        at = hidePhrase(words, at, word);
      }
    }
  }

  /** The options of Linux programs that take a secret. */
  private static Set<String> secretOptions(List<String> command, boolean snmp) {
    if (command.contains("sshpass") || command.contains("useradd") || command.contains("usermod")) {
      return Set.of("-p");
    }
    if (command.contains("curl")) {
      return Set.of("-u", "--user", "-h", "--header");
    }
    if (command.contains("tacacs") || command.contains("radius")) {
      return Set.of("-k");
    }
    return snmp ? Set.of("-c", "-a", "-x") : Set.of();
  }

  /** A qualifier with nothing after it is the secret itself. */
  private static int pastQualifiers(List<String> words, int from) {
    int at = from;
    while (at + 1 < words.size()
        && QUALIFIER.matcher(words.get(at)).matches()
        && !AFTER_SECRET.contains(words.get(at + 1))) {
      at++;
    }
    return at;
  }

  private static int pastSnmpHostOptions(List<String> words, int from) {
    int at = from;
    while (at < words.size()) {
      if (SNMP_HOST_OPTIONS_WITH_VALUE.contains(words.get(at))) {
        at += 2;
      } else if (SNMP_HOST_OPTIONS.contains(words.get(at))) {
        at++;
      } else {
        break;
      }
    }
    return at;
  }

  /** Gives the place of the next word. */
  private int hide(List<Word> words, int at) {
    if (at < words.size()) {
      hidden.set(words.get(at).start(), words.get(at).end());
    }
    return at + 1;
  }

  /** A secret may run to the end of the command, unless it is quoted or an option's value. */
  private int hidePhrase(List<Word> words, int first, String keyword) {
    String text = words.get(first).text();
    if (keyword.equals("key") && text.matches("[0-9]{1,3}")) {
      return first + 1; // the number of a key
    }
    int at = hide(words, first);
    boolean whole = keyword.startsWith("-") || text.startsWith("\"") || text.startsWith("'");
    while (!whole && at < words.size() && !AFTER_SECRET.contains(words.get(at).text())) {
      hidden.set(words.get(at - 1).end(), words.get(at).end());
      at++;
    }
    return at;
  }

  private String applyTo(String value) {
    var masked = new StringBuilder();
    int copied = 0;
    for (int start = hidden.nextSetBit(0); start >= 0; start = hidden.nextSetBit(copied)) {
      masked.append(value, copied, start).append(MASK);
      copied = hidden.nextClearBit(start);
    }
    return masked.append(value, copied, value.length()).toString();
  }

  private static Set<String> words(String spaced) {
    return Set.of(spaced.split(" "));
  }
}
