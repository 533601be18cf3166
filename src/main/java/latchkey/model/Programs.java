package latchkey.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import latchkey.model.Commands.Alias;
import latchkey.model.Commands.Part;

/** Reads a Linux command: a program's path and its arguments, which a shell has split already. */
final class Programs {
  private static final Set<String> SYSTEM_DIRECTORIES =
      Set.of(
          "", "/bin/", "/sbin/", "/usr/bin/", "/usr/sbin/", "/usr/local/bin/", "/usr/local/sbin/");

  /** Clients resolve links, and Debian links {@code traceroute} to {@code traceroute.db}. */
  private static final Set<String> ALTERNATIVES =
      Set.of(".db", ".basic", ".tiny", ".nox", ".openbsd", ".traditional", ".debianutils");

  /** The programs that run another, each with the letters of its options that take a value. */
  private static final Map<String, String> WRAPPERS =
      Map.ofEntries(
          Map.entry("sudo", "CDghpRrTtUu"),
          Map.entry("doas", "Cu"),
          Map.entry("env", "Cu"),
          Map.entry("timeout", "ks"),
          Map.entry("xargs", "adEI"),
          Map.entry("stdbuf", "eio"),
          Map.entry("time", "fo"),
          Map.entry("nice", ""),
          Map.entry("ionice", ""),
          Map.entry("nohup", ""),
          Map.entry("setsid", ""),
          Map.entry("watch", ""),
          Map.entry("exec", ""),
          Map.entry("busybox", ""));

  private static final Set<String> LONG_OPTIONS_WITH_VALUE =
      Set.of("--user", "--group", "--host", "--prompt", "--chdir", "--unset", "--signal");

  /** These run the text after their option {@code -c}. */
  private static final Set<String> SHELLS = Set.of("sh", "bash", "dash", "rbash", "zsh", "su");

  /** SONiC's {@code show} builds shell commands from its arguments, in some releases as root. */
  private static final Pattern SHELL_TEXT_FOR_SHOW =
      Pattern.compile("[^ ]*/show(?= ).*(?:[;&`]|\\$\\(| [|>])", Pattern.CASE_INSENSITIVE);

  /** A command that nests deeper is denied. */
  private static final int MAX_DEPTH = 6;

  private final List<Alias> aliases = new ArrayList<>();
  private boolean tooDeep;

  private Programs() {}

  static List<Part> parts(String text, Grammar grammar) {
    var parts = new ArrayList<Part>(1);
    for (String command : isOneProgram(text) ? List.of(text) : CommandLine.split(text, grammar)) {
      var programs = new Programs();
      String[] words = command.split(" ", -1);
      String plain = Names.fold(programs.read(words, 0, false, 0));
      if (programs.tooDeep) {
        return List.of();
      }
      programs.alias(withoutDirectory(words[0]) + command.substring(words[0].length()), true);
      programs.aliases.removeIf(alias -> alias.text().equals(plain));
      parts.add(new Part(plain, List.copyOf(programs.aliases)));
    }
    return parts;
  }

  /** No client sends a program without its path, so such a line is taken as it would be typed. */
  private static boolean isOneProgram(String text) {
    return text.startsWith("/") && !SHELL_TEXT_FOR_SHOW.matcher(text).lookingAt();
  }

  /** Gives the command from this word on with its programs' plain names, and notes all it runs. */
  private String read(String[] words, int at, boolean underSudo, int depth) {
    if (depth > MAX_DEPTH) {
      tooDeep = true;
      return "";
    }
    String name = nameOf(words[at]);
    int inner = WRAPPERS.containsKey(name) ? pastOptions(words, at + 1, WRAPPERS.get(name)) : 0;
    boolean sudo = underSudo || name.equals("sudo");
    String arguments;
    if (inner > 0 && inner < words.length) {
      arguments = joined(words, at + 1, inner) + " " + read(words, inner, sudo, depth + 1);
    } else {
      arguments = joined(words, at + 1, words.length);
      if (SHELLS.contains(name)) {
        readScript(words, at + 1, sudo, depth + 1);
      }
    }
    alias(name + arguments, false);
    if (underSudo) {
      alias("sudo " + name + arguments, false);
    }
    return (withoutDirectory(words[at]).contains("/") ? words[at] : name) + arguments;
  }

  private void readScript(String[] words, int from, boolean underSudo, int depth) {
    int option = from;
    while (option < words.length && !words[option].matches("-[a-z]*c|--command")) {
      option++;
    }
    String script = joined(words, option + 1, words.length).replaceAll("[\"'(){}]", " ");
    for (String command : script.split("[;&|`$]", -1)) {
      if (!command.isBlank()) {
        read(command.strip().split(" +", -1), 0, underSudo, depth);
      }
    }
  }

  private void alias(String text, boolean same) {
    aliases.add(new Alias(Names.fold(text), same));
  }

  /** Also past assignments and numbers, as in {@code env A=b x} and {@code timeout 5 x}. */
  private static int pastOptions(String[] words, int from, String lettersWithValue) {
    int at = from;
    while (at < words.length) {
      String word = words[at];
      if (word.startsWith("-")) {
        at += takesNextWord(word, lettersWithValue) ? 2 : 1;
      } else if (word.contains("=") || Character.isDigit(word.charAt(0))) {
        at++;
      } else {
        break;
      }
    }
    return at;
  }

  private static boolean takesNextWord(String option, String lettersWithValue) {
    if (option.startsWith("--")) {
      return LONG_OPTIONS_WITH_VALUE.contains(option);
    }
    int at = 1;
    while (at < option.length() && lettersWithValue.indexOf(option.charAt(at)) < 0) {
      at++;
    }
    return at == option.length() - 1;
  }

  private static String nameOf(String path) {
    String name = path.substring(path.lastIndexOf('/') + 1);
    int dot = name.lastIndexOf('.');
    return dot > 0 && ALTERNATIVES.contains(name.substring(dot)) ? name.substring(0, dot) : name;
  }

  /** A program in any other directory may be the user's own, whatever it is called. */
  private static String withoutDirectory(String path) {
    int nameAt = path.lastIndexOf('/') + 1;
    return SYSTEM_DIRECTORIES.contains(path.substring(0, nameAt)) ? path.substring(nameAt) : path;
  }

  /** Each word has a space before it. */
  private static String joined(String[] words, int from, int to) {
    return from >= to ? "" : " " + String.join(" ", Arrays.asList(words).subList(from, to));
  }
}
