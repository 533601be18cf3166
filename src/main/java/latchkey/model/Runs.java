package latchkey.model;

import static latchkey.model.ArgumentLists.flat;
import static latchkey.model.ShellScript.UNKNOWN;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import latchkey.model.Commands.Alias;

/**
 * All that one Linux command would run, through {@link Wrapper}s and shells, in the words that a
 * deny may name it by. Where only the start of a command is known, so is only that of its alias.
 */
final class Runs {
  /** How a program came to be run. */
  private record Via(int depth, boolean sudo, boolean script) {
    Via through(String program) {
      return new Via(depth + 1, sudo || program.equals("sudo"), script);
    }
  }

  private static final String ANYTHING = String.valueOf(UNKNOWN);

  /** These run the text after their option {@code -c}, or a file, or else their input. */
  private static final Set<String> SHELLS =
      Set.of("sh", "bash", "dash", "rbash", "zsh", "ash", "ksh", "su");

  private static final Set<String> OTHERS_WITH_A_SCRIPT =
      Set.of("runuser", "sg", "flock", "script");

  private static final Pattern SCRIPT_OPTION =
      Pattern.compile("(?:[-+][A-Zabd-z]*+c|--(?:session-)?c[a-z]*+=?)(.*)");

  private static final Pattern SPLIT_OPTION = Pattern.compile("(?:-[iv]*+S|--sp[a-z-]*+=?)(.*)");
  private static final Pattern REPLACE_OPTION =
      Pattern.compile("(?:-[0oprtx]*+[Ii]|--r[a-z]*+=?)(.*)");
  private static final Set<String> FINDS_ACTIONS = Set.of("-exec", "-execdir", "-ok", "-okdir");

  /** A command that nests deeper, or comes to more text in all, is denied. */
  private static final int MAX_DEPTH = 8;

  private static final int MAX_CHARACTERS = 32 * Commands.MAX_LENGTH;

  private final Set<Alias> own = new LinkedHashSet<>();
  private final Set<Alias> others = new LinkedHashSet<>();
  private long characters;
  private boolean unreadable;
  private boolean showsShellText;

  private Runs() {}

  static Runs of(List<String> words) {
    var runs = new Runs();
    runs.unreadable = words.isEmpty();
    runs.read(words, new Via(0, false, false));
    return runs;
  }

  boolean isUnreadable() {
    return unreadable;
  }

  /** SONiC's {@code show} builds shell commands from its arguments, in some releases as root. */
  boolean showsShellText() {
    return showsShellText;
  }

  List<Alias> aliases() {
    var all = new ArrayList<>(own);
    all.addAll(others);
    return all;
  }

  /** Those of the commands that the first one runs. */
  Set<Alias> aliasesOfOthers() {
    return others;
  }

  /** Whether this argument of a wrapper is a line of words, where it seems to be a program. */
  static boolean takesAScript(String wrapper, String argument) {
    return argument.contains(" ")
        && (wrapper.equals("watch") || OTHERS_WITH_A_SCRIPT.contains(wrapper));
  }

  private void read(List<String> words, Via via) {
    unreadable |= via.depth() > MAX_DEPTH || characters > MAX_CHARACTERS;
    if (unreadable || words.isEmpty()) {
      return;
    }
    String path = words.getFirst();
    String name = path.contains(ANYTHING) ? ANYTHING : Programs.nameOf(path);
    List<String> arguments = words.subList(1, words.size());
    note(name, arguments, via, Alias.Kind.RUN);
    if (path.contains("/")) {
      // Clients resolve links, and /bin and /sbin are often links into /usr.
      String twin = path.startsWith("/usr/") ? path.substring("/usr".length()) : "/usr" + path;
      note(path, arguments, via, Alias.Kind.PATH);
      note(Programs.isOfTheSystem(twin) ? twin : path, arguments, via, Alias.Kind.PATH);
    }
    showsShellText |= name.equalsIgnoreCase("show") && CommandLine.hasSigns(flat(arguments));

    Via inner = via.through(name);
    Wrapper wrapper = Wrapper.named(name);
    if (wrapper != null) {
      readWrapped(name, words, wrapper.programsIn(words), inner);
    }
    if (SHELLS.contains(name) || OTHERS_WITH_A_SCRIPT.contains(name)) {
      readShell(name, arguments, inner);
    }
    switch (name) {
      case "eval" -> readScript(String.join(" ", arguments), inner);
      case "trap" -> arguments.forEach(it -> readScript(it, inner));
      case "find" -> readActions(arguments, inner);
      case "ip" -> readInANamespace(arguments, inner);
      default -> {}
    }
  }

  private void readWrapped(String name, List<String> words, List<Integer> places, Via via) {
    List<String> options = words.subList(1, places.isEmpty() ? words.size() : places.getFirst());
    if (flat(options).contains(ANYTHING)) {
      read(List.of(ANYTHING), via);
    }
    if (name.equals("env") && options.stream().anyMatch(SPLIT_OPTION.asMatchPredicate())) {
      readScriptsAfter(SPLIT_OPTION, words, via);
    }
    for (int place : places) {
      List<String> command = words.subList(place, words.size());
      read(name.equals("xargs") ? withInput(command, options) : command, via);
      if (name.equals("watch")) {
        readScript(String.join(" ", command), via);
      }
    }
  }

  /** {@code xargs} adds its input to the command, or puts it in the place of some text. */
  private static List<String> withInput(List<String> command, List<String> options) {
    for (int at = 0; at < options.size(); at++) {
      Matcher replace = REPLACE_OPTION.matcher(options.get(at));
      if (replace.matches()) {
        boolean inNextWord = options.get(at).endsWith("I") && at + 1 < options.size();
        String text = inNextWord ? options.get(at + 1) : replace.group(1);
        return command.stream()
            .map(it -> it.replace(text.isEmpty() ? "{}" : text, ANYTHING))
            .toList();
      }
    }
    var longer = new ArrayList<>(command);
    longer.add(ANYTHING);
    return longer;
  }

  /** A shell that is asked about by itself is its user's own. One in a script is fed by that. */
  private void readShell(String name, List<String> arguments, Via via) {
    boolean runsItsInput =
        name.equals("su")
            || arguments.contains("-s")
            || arguments.stream().allMatch(it -> it.startsWith("-") || it.startsWith("/dev/"));
    boolean hasAScript = readScriptsAfter(SCRIPT_OPTION, arguments, via);
    if (!hasAScript
        && (flat(arguments).contains(ANYTHING)
            || (via.script() && SHELLS.contains(name) && runsItsInput))) {
      read(List.of(ANYTHING), via);
    }
  }

  /** Programs differ in which of the words after the option is the script, so each is read. */
  private boolean readScriptsAfter(Pattern option, List<String> arguments, Via via) {
    for (int at = 0; at < arguments.size(); at++) {
      Matcher found = option.matcher(arguments.get(at));
      if (found.matches()) {
        List<String> rest = arguments.subList(at + 1, arguments.size());
        readScript(found.group(1), via);
        rest.forEach(it -> readScript(it, via));
        if (rest.size() > 1) {
          readScript(String.join(" ", rest), via);
        }
        return true;
      }
    }
    return false;
  }

  private void readScript(String script, Via via) {
    for (List<String> command :
        unreadable ? List.<List<String>>of() : ShellScript.commandsIn(script)) {
      read(command, new Via(via.depth(), via.sudo(), true));
    }
  }

  private void readActions(List<String> arguments, Via via) {
    List<String> command = null;
    for (String word : arguments) {
      if (command == null) {
        command = FINDS_ACTIONS.contains(word) ? new ArrayList<>() : null;
      } else if (word.equals(";") || word.equals("+")) {
        read(command, via);
        command = null;
      } else {
        command.add(word.replace("{}", ANYTHING));
      }
    }
  }

  /** As in {@code ip vrf exec mgmt PROGRAM}. */
  private void readInANamespace(List<String> arguments, Via via) {
    int program = arguments.indexOf("exec") + 2;
    if (program > 2 && program < arguments.size()) {
      read(arguments.subList(program, arguments.size()), via);
    }
  }

  private void note(String program, List<String> arguments, Via via, Alias.Kind kind) {
    String text = Names.fold(flat(List.of(program, String.join(" ", arguments))));
    characters += text.length() + 1;
    int unknown = text.indexOf(UNKNOWN);
    Set<Alias> into = via.depth() == 0 ? own : others;
    for (String before : via.sudo() ? List.of("", "sudo ") : List.of("")) {
      into.add(new Alias(before + (unknown < 0 ? text : text.substring(0, unknown).strip()), kind));
      if (unknown >= 0 && kind == Alias.Kind.RUN) {
        into.add(new Alias(before + text.substring(0, unknown), Alias.Kind.START));
      }
    }
  }
}
