package latchkey.server.audit;

import static java.util.Map.entry;
import static latchkey.server.audit.MaskedCommand.setOf;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the secrets in the arguments of a Unix program, or of a command that only shows something.
 * Each is one word, so the word "password" cannot hide what else the program was given.
 */
final class ProgramSecrets {
  /** By program, or by one of SONiC's subcommands. Case matters: {@code -P} is often a port. */
  private static final Map<String, Set<String>> OPTIONS =
      Map.ofEntries(
          entry("sshpass", setOf("-p")),
          entry("useradd", setOf("-p")),
          entry("usermod", setOf("-p")),
          entry("groupadd", setOf("-p")),
          entry("mysql", setOf("-p")),
          entry("mysqldump", setOf("-p")),
          entry("mysqladmin", setOf("-p")),
          entry("mariadb", setOf("-p")),
          entry("mongosh", setOf("-p")),
          entry("mosquitto_pub", setOf("-P")),
          entry("mosquitto_sub", setOf("-P")),
          entry("ssh-keygen", setOf("-N -P")),
          entry("smbclient", setOf("-U")),
          entry("zip", setOf("-P")),
          entry("unzip", setOf("-P")),
          entry("login", setOf("-p")),
          entry("curl", setOf("-u -U --user --proxy-user -H --header")),
          entry("wget", setOf("--header")),
          entry("ipmitool", setOf("-P")),
          entry("redis-cli", setOf("-a")),
          entry("ldapsearch", setOf("-w")),
          entry("ldapadd", setOf("-w")),
          entry("ldapmodify", setOf("-w")),
          entry("ldapdelete", setOf("-w")),
          entry("ldapwhoami", setOf("-w")),
          entry("ldappasswd", setOf("-w -s -a")),
          entry("tacacs", setOf("-k")),
          entry("radius", setOf("-k")),
          entry("snmp", setOf("-c --comm -A -X")));

  /** These options take no value, so another may follow in the same word. */
  private static final Map<String, String> FLAGS =
      Map.of("curl", "sSkLvfiIgGOJNq46", "useradd", "mrMN", "sshpass", "v", "ssh-keygen", "qp");

  /** Alone, their {@code -p} prompts, and the next word says what they are to do. */
  private static final Set<String> PROMPTING = setOf("mysqladmin mariadb");

  private static final Set<String> TAKING_PORTS = setOf("ssh scp sftp");

  private static final Pattern SSH_OPTION_WITH_A_VALUE =
      Pattern.compile("-[46AaCfGgKkMNnqsTtVvXxYy]*+[BbcDEeFIiJLlmOoPpQRSWw]");

  private static final int MOST_QUALIFIERS = 3;

  /** These go on with another program's name. */
  private static final Set<String> WRAPPERS = setOf("sudo env nohup timeout nice time");

  /** Their arguments are a network device's command, or a script that may hold one. */
  private static final Set<String> CONFIGURING =
      setOf("config nv net vtysh sonic-cli cli fastcli sh bash");

  private static final Set<String> SHELLS = setOf("sh bash");

  /** Their arguments are patterns, files and users. */
  private static final Set<String> NO_KEYWORDS =
      setOf("passwd grep egrep cat less tail head ls find rm cp mv scp vi vim chmod chown man");

  /** Taken for programs even without a path. */
  private static final Set<String> KNOWN =
      setOf(
          "sudo echo printf curl wget sshpass useradd usermod ssh show include exclude begin section");

  /** SR OS's commands that hold secrets, which may start with a slash or two. */
  private static final Pattern FROM_THE_ROOT =
      Pattern.compile("//?(?:co|con|conf(?:i|ig|igu|igur|igure)?|admin|bof)?");

  private static final Pattern FEEDS_PASSWORDS =
      Pattern.compile(
          "chpasswd|\\| ?(?:\\S*sudo )?\\S{0,20}passwd"
              + "|sudo(?: -[a-z]*[ugp] \\S++| -\\S++){0,4} (?:-[bekn]*s[bekn]*|--stdin)\\b"
              + "|(?<!/etc/)passwd[^;&|<]{0,80}<<< ?(?:\\$\\(|`)"
              + "|\\| ?(?:\\S{0,20}sudo )?(?:\\S{0,20}/)?(?:sshpass|su|kinit|cryptsetup)(?: |$)"
              + "|--pass(?:word|phrase)-(?:stdin|fd)|-pass(?:in|out)? stdin"
              + "|(?:sshpass -p|password|passkey|secret|token)[ =]?\"?(?:\\$\\(|`)");

  private static final Pattern CLOSES = Pattern.compile("[^(]*(?<!\\\\)\\)");
  private static final Pattern SUBSHELL = Pattern.compile("^<?\\(");

  private static final Pattern PASSWD = Pattern.compile("(?<!/etc/)passwd");
  private static final Pattern TAKING_ACCOUNTS = Pattern.compile("(?:chg?|ht)passwd");
  private static final Pattern HERE_DOCUMENT = Pattern.compile("(?<!<)<<(?!<)");

  /** A user's name and a colon, but no URL. */
  private static final Pattern ACCOUNT = Pattern.compile("(?!(?:https?|[st]?ftp|scp)://)[^:/=]++:");

  private ProgramSecrets() {}

  /** What a line gives to a program that reads passwords. */
  record Feeding(boolean byEcho, boolean byHereString, boolean byHereDocument) {
    /** The line is in lower case. */
    static Feeding of(String line) {
      boolean piped = FEEDS_PASSWORDS.matcher(line).find();
      return new Feeding(
          piped,
          piped || PASSWD.matcher(line).find(),
          line.contains("<<") && TAKING_ACCOUNTS.matcher(line).find());
    }
  }

  /** False if the command is a network device's, or holds one. */
  static boolean hideIn(MaskedCommand command, Feeding feeding) {
    hideOptions(command);
    if (feeding.byEcho()) {
      hideEchoes(command);
    }
    if (feeding.byHereString()) {
      hideHereStrings(command);
    }
    if (feeding.byHereDocument()) {
      hideAccountsInHereDocuments(command);
    }
    int start = programAt(command);
    String program = nameAt(command, start);
    if (!NO_KEYWORDS.contains(program)) {
      CommandForms.hideInArguments(command);
    }
    if (CONFIGURING.contains(program) || !isAProgram(command, 0)) {
      return false;
    }
    int inner = NO_KEYWORDS.contains(program) ? command.size() : deviceCommandIn(command, start);
    ConfigurationSecrets.hideIn(command.from(inner), false);
    for (int at = start + 1; at + 1 < command.size() && !NO_KEYWORDS.contains(program); at++) {
      boolean option = command.word(at).startsWith("-");
      String next = command.word(at + 1);
      if ((command.isKeyword(at) || command.word(at).equals("community"))
          && (at < inner || option || !isSoonFollowedByASecret(command, at))
          && !command.word(at).contains("/")
          && !command.isRedirect(at + 1)
          && !(program.equals("show") && !command.word(at - 1).equals("snmp"))
          && !(command.word(at).equals("community") && !command.word(at - 1).startsWith("snmp"))
          && (option || !(next.startsWith("-") || next.startsWith("/")))) {
        boolean numbered =
            next.matches(command.word(at - 2).equals("user") ? "[0-9]{1,2}" : "[0-9]");
        at = command.hide(numbered && at + 2 < command.size() ? at + 2 : at + 1) - 1;
      }
    }
    if (program.equals("htpasswd") || command.word(start + 1).equals("passwd")) {
      command.hide(Math.max(start + 2, command.size() - 1));
    }
    return true;
  }

  /**
   * Hides what no rule has found.
   *
   * @param unix whether it is a program in any case, as a filter and a shell's commands are
   * @return whether a network device's command is among its words
   */
  static boolean hideUnknownIn(MaskedCommand command, boolean unix) {
    int start = programAt(command);
    if (NO_KEYWORDS.contains(nameAt(command, start))) {
      return false;
    }
    int inner = unix || isAProgram(command, 0) ? deviceCommandIn(command, start) : 0;
    while (SHELLS.contains(nameAt(command, inner))) {
      inner = deviceCommandIn(command, inner + 1);
    }
    UnknownWords.hideValuesOfOptions(command);
    UnknownWords.hideIn(command.from(inner));
    return inner < command.size();
  }

  static boolean startsAShell(MaskedCommand command) {
    return command.words().stream().anyMatch(it -> it.text().matches("(?:.*/)?bash|.*/sh"));
  }

  /**
   * Where a network device's command may start among a program's arguments, or else their end. A
   * list of arguments has no quotes to show that.
   */
  private static int deviceCommandIn(MaskedCommand command, int program) {
    for (int at = program; at < command.size(); at++) {
      if (nameAt(command, at).equals("ssh")) {
        int line = pastSshOptions(command, pastSshOptions(command, at + 1) + 1);
        if (line < command.size()
            && !isAProgram(command, line)
            && !NO_KEYWORDS.contains(command.word(line))) {
          return line;
        }
        at = line - 1;
      } else if (CONFIGURING.contains(nameAt(command, at))) {
        return at;
      }
    }
    return command.size();
  }

  private static void hideEchoes(MaskedCommand command) {
    int end = 0;
    for (int at = 0; at < command.size(); at++) {
      String name = SUBSHELL.matcher(nameAt(command, at)).replaceFirst("");
      if (!name.equals("echo") && !name.equals("printf") && !startsYes(command, at, name)) {
        continue;
      }
      end = end > at ? end : endOfSubshell(command, at);
      MaskedCommand inner = command.upTo(end);
      at = inner.hidePhrase(at + 1, Set.of()) - 1;
      // What came first may have been a format in quotes.
      while (name.equals("printf")
          && at + 1 < end
          && !inner.isRedirect(at + 1)
          && !inner.startsALine(at + 1)) {
        inner.hide(++at);
      }
      // The bracket stays, so that a search which masks this again stops there too.
      if (at == end - 1 && CLOSES.matcher(command.word(at)).matches()) {
        command.hidden().clear(command.words().get(at).end() - 1);
      }
    }
  }

  /** It is a common argument too, so it counts only where a program's name would be. */
  private static boolean startsYes(MaskedCommand command, int at, String name) {
    String before = nameAt(command, at - 1);
    return name.equals("yes")
        && (at == 0 || WRAPPERS.contains(before) || before.matches("-[a-z]*c|bash"));
  }

  /** Past the first word from here on that closes a bracket, or else the command's end. */
  private static int endOfSubshell(MaskedCommand command, int from) {
    int at = from;
    while (at + 1 < command.size() && !CLOSES.matcher(command.word(at)).matches()) {
      at++;
    }
    return at + 1;
  }

  private static void hideHereStrings(MaskedCommand command) {
    for (int at = 0; at < command.size(); at++) {
      String word = beforeQuotes(command, at);
      if (word.endsWith("<<<") && word.equals(command.asTyped(at))) {
        at = command.hidePhrase(at + 1, Set.of()) - 1;
      } else if (word.contains("<<<")) {
        command.hideFrom(at, word.indexOf("<<<") + "<<<".length());
        boolean inQuotes = command.word(at).matches("[^']*<<<'[^']*+");
        while (inQuotes && ++at < command.size()) {
          command.hidden().set(command.words().get(at - 1).end(), command.words().get(at).end());
          inQuotes = !command.word(at).contains("'");
        }
      }
    }
  }

  /** Hides each {@code USER:PASSWORD} up to the word that ends its document. */
  private static void hideAccountsInHereDocuments(MaskedCommand command) {
    var ends = new HashSet<String>();
    for (int at = 0; at < command.size(); at++) {
      // After a pipe, the document comes among the words of a later command.
      if ((!ends.isEmpty() || command.startsALine(at))
          && ACCOUNT.matcher(command.word(at)).lookingAt()) {
        command.hide(at);
      } else if (HERE_DOCUMENT.matcher(beforeQuotes(command, at)).find()) {
        at += command.word(at).endsWith("<<") || command.word(at).endsWith("<<-") ? 1 : 0;
        ends.add(command.word(at).replaceAll("^.*<<-?|[\"'\\\\]", ""));
      } else {
        ends.remove(command.word(at));
      }
    }
  }

  /** What is in quotes is no sign here. A script there is read by itself. */
  private static String beforeQuotes(MaskedCommand command, int at) {
    return command.asTyped(at).split("[\"']", 2)[0];
  }

  /** A device's rules have then found this keyword's secret, past its qualifiers. */
  private static boolean isSoonFollowedByASecret(MaskedCommand command, int keyword) {
    return command.from(keyword + 1).words().stream()
        .limit(MOST_QUALIFIERS + 1)
        .anyMatch(word -> command.hidden().get(word.start()));
  }

  private static int pastSshOptions(MaskedCommand command, int from) {
    int at = from;
    while (command.word(at).startsWith("-")) {
      at += SSH_OPTION_WITH_A_VALUE.matcher(command.asTyped(at)).matches() ? 2 : 1;
    }
    return at;
  }

  private static boolean isAProgram(MaskedCommand command, int at) {
    String word = command.word(at);
    return (word.startsWith("/") && !FROM_THE_ROOT.matcher(word).matches()) || KNOWN.contains(word);
  }

  /** An option counts from its program's name on, and its value may touch it. */
  private static void hideOptions(MaskedCommand command) {
    var options = new HashSet<String>();
    String flags = "";
    boolean inSshpass = false;
    boolean prompts = false;
    for (int at = 0; at < command.size(); at++) {
      String word = command.asTyped(at);
      int length = optionIn(word, options, flags);
      boolean header = length > 0 && word.substring(0, length).matches("-\\w*H|--header=?");
      if (length == word.length() && !(prompts && word.equals("-p"))) {
        at = command.hide(at + 1) - 1;
        at = header ? pastHeader(command, at) : at;
      } else if (length > 0) {
        command.hideFrom(at, length);
        at = header ? pastHeader(command, at) : at;
      } else if (inSshpass && TAKING_PORTS.contains(nameAt(command, at))) {
        options.clear();
        inSshpass = false;
      } else {
        String name = nameAt(command, at);
        inSshpass |= name.equals("sshpass");
        prompts = OPTIONS.containsKey(name) ? PROMPTING.contains(name) : prompts;
        flags = FLAGS.getOrDefault(name, flags);
        options.addAll(OPTIONS.getOrDefault(name.startsWith("snmp") ? "snmp" : name, Set.of()));
      }
    }
  }

  /** The length of the word's start that gives one of these options, or 0. */
  private static int optionIn(String word, Set<String> options, String flags) {
    if (word.startsWith("--")) {
      int equals = word.indexOf('=');
      String name = equals < 0 ? word : word.substring(0, equals);
      return !options.contains(name) ? 0 : equals < 0 ? word.length() : equals + 1;
    }
    for (int at = 1; word.startsWith("-") && at < word.length(); at++) {
      if (options.contains("-" + word.charAt(at))) {
        return at + 1;
      }
      if (flags.indexOf(word.charAt(at)) < 0) {
        break;
      }
    }
    return 0;
  }

  /** An HTTP header was one argument, but its words were joined with the others. Gives its last. */
  private static int pastHeader(MaskedCommand command, int first) {
    String name = command.word(first);
    int last =
        first
            + (name.endsWith(":") ? 1 : 0)
            + (name.contains("authorization:") && !name.matches(".*[\"']") ? 1 : 0);
    int at = first;
    while (at < last
        && at + 1 < command.size()
        && !command.isRedirect(at + 1)
        && !command.word(at + 1).matches("-.*|.*://.*")) {
      at++;
      command.hidden().set(command.words().get(at - 1).end(), command.words().get(at).end());
    }
    return at;
  }

  private static int programAt(MaskedCommand command) {
    int at = 0;
    while (WRAPPERS.contains(nameAt(command, at))
        || (at > 0 && command.word(at).matches("[-0-9].*|\\w+=.*"))) {
      at += command.word(at).equals("-u") ? 2 : 1;
    }
    return at;
  }

  private static String nameAt(MaskedCommand command, int at) {
    String word = command.word(at);
    return word.substring(word.lastIndexOf('/') + 1);
  }
}
