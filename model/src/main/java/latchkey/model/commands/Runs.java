package latchkey.model.commands;

import static latchkey.model.commands.ArgumentLists.flat;
import static latchkey.model.commands.ShellScript.UNKNOWN;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import latchkey.model.Names;
import latchkey.model.commands.Commands.Alias;

/**
 * All that one Linux command would run, through {@link Wrapper}s and shells, in the words that a
 * deny may name it by. Where only the start of a command is known, so is only that of its alias.
 */
final class Runs {
  /** How a program came to be run. */
  private record Via(int depth, boolean sudo, boolean script, String parent) {
    Via through(String program) {
      return new Via(depth + 1, sudo || program.equals("sudo"), script, program);
    }
  }

  /** The work that one request may take, on a thread that serves devices. In characters read. */
  static final class Budget {
    private static final int PER_COMMAND = 100;

    private long left = 8L * Commands.MAX_LENGTH;

    private boolean affords(List<String> words) {
      left -= PER_COMMAND;
      for (int i = 0; i < words.size(); i++) {
        left -= words.get(i).length() + 1;
      }
      return left >= 0;
    }
  }

  private static final String ANYTHING = String.valueOf(UNKNOWN);

  private static final Set<String> SHELLS =
      Set.of("sh", "bash", "dash", "rbash", "zsh", "ash", "ksh", "source", ".");

  /** These hand a shell the text after their option {@code -c}. */
  private static final Set<String> OTHERS_WITH_A_SCRIPT =
      Set.of("su", "runuser", "sg", "flock", "script");

  private static final Pattern SCRIPT_OPTION =
      Pattern.compile("(?:-[A-Zabd-z]*+c|--(?:session-)?c[a-z]*+=?)(.*)");

  private static final Pattern PARAMETER = Pattern.compile("\\$\\{?[0-9@*]");
  private static final Pattern SPLIT_OPTION = Pattern.compile("(?:-[iv]*+S|--sp[a-z-]*+=?)(.*)");
  private static final Pattern REPLACE_OPTION =
      Pattern.compile("(?:-[0oprtx]*+[Ii]|--r[a-z]*+=?)(.*)");
  private static final Set<String> FINDS_ACTIONS = Set.of("-exec", "-execdir", "-ok", "-okdir");

  /** A command that nests deeper is denied. */
  private static final int MAX_DEPTH = 8;

  private final Set<Alias> own = new LinkedHashSet<>();
  private final Set<Alias> others = new LinkedHashSet<>();
  private final Budget budget;
  private boolean unreadable;
  private boolean showsShellText;

  private Runs(Budget budget) {
    this.budget = budget;
  }

  static Runs of(List<String> words, Budget budget) {
    var runs = new Runs(budget);
    runs.unreadable = words.isEmpty();
    runs.read(words, new Via(0, false, false, ""));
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
    unreadable = unreadable || via.depth() > MAX_DEPTH || !budget.affords(words);
    if (unreadable || words.isEmpty()) {
      return;
    }
    String path = words.getFirst();
    String name = ShellScript.firstUnknown(path) >= 0 ? ANYTHING : Programs.nameOf(path);
    List<String> arguments = words.subList(1, words.size());
    note(name, arguments, via, Alias.Kind.RUN);
    if (path.contains("/")) {
      // Clients resolve links, and /bin and /sbin are often links into /usr.
      String twin = path.startsWith("/usr/") ? path.substring("/usr".length()) : "/usr" + path;
      note(path, arguments, via, Alias.Kind.PATH);
      note(Programs.isOfTheSystem(twin) ? twin : path, arguments, via, Alias.Kind.PATH);
    }

    Via inner = via.through(name);
    if (name.equalsIgnoreCase("show") && CommandLine.hasSigns(flat(arguments))) {
      showsShellText = true;
      readScript(": " + String.join(" ", arguments), inner);
    }
    Wrapper wrapper = Wrapper.named(name);
    List<Integer> places = wrapper == null ? List.of() : wrapper.programsIn(words);
    if (wrapper != null) {
      readWrapped(name, words, places, inner);
    }
    if (SHELLS.contains(name)) {
      readShell(ShellCall.of(arguments), inner);
    } else if (OTHERS_WITH_A_SCRIPT.contains(name)) {
      int options =
          name.equals("flock") && !places.isEmpty() ? places.getFirst() - 1 : arguments.size();
      readCallerOfAShell(name, arguments, options, inner);
    }
    switch (name) {
      case "eval" -> readScript(String.join(" ", arguments).replaceFirst("^-- ", ""), inner);
      case "trap" -> arguments.forEach(it -> readScript(it, inner));
      case "find" -> readActions(arguments, inner);
      case "ip" -> readInANamespace(arguments, inner);
      default -> {}
    }
  }

  private void readWrapped(String name, List<String> words, List<Integer> places, Via via) {
    List<String> options = words.subList(1, places.isEmpty() ? words.size() : places.getFirst());
    if (options.stream().anyMatch(Runs::mayShiftTheProgram)) {
      read(List.of(ANYTHING), via);
    }
    for (int at = 0; name.equals("env") && at < options.size(); at++) {
      Matcher split = SPLIT_OPTION.matcher(options.get(at));
      if (split.matches()) {
        readSplit(split.group(1), words.subList(at + 2, words.size()), via);
        return;
      }
    }
    for (int place : places) {
      List<String> command = words.subList(place, words.size());
      read(name.equals("xargs") ? withInput(command, options) : command, via);
      if (name.equals("watch")) {
        readScript(String.join(" ", command), via);
      }
    }
  }

  /** It may be several words, or an option that is not known. */
  private static boolean mayShiftTheProgram(String option) {
    return option.contains(ANYTHING)
        || (option.startsWith("-")
            && ShellScript.firstUnknown(option) >= 0
            && !option.contains("="));
  }

  /** {@code env -S} makes more arguments of its own from a value, which may touch the option. */
  private void readSplit(String attached, List<String> after, Via via) {
    int taken = attached.isEmpty() ? Math.min(1, after.size()) : 0;
    String value = attached + String.join("", after.subList(0, taken));
    var words = new ArrayList<>(List.of("env"));
    words.addAll(ArgumentLists.read(ArgumentLists.spellTyped(value)));
    words.addAll(after.subList(taken, after.size()));
    boolean plain = ShellScript.firstUnknown(value) < 0 && value.matches("[^\\\\$#]*");
    read(plain ? words : List.of(ANYTHING), via);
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
  private void readShell(ShellCall call, Via via) {
    boolean unknown =
        switch (call.source()) {
          case SCRIPT, NOTHING -> false;
          case INPUT -> via.script();
          case FILE -> mayBeAnOption(call.operands().getFirst());
        };
    if (unknown) {
      read(List.of(ANYTHING), via);
    } else if (call.source() == ShellCall.Source.SCRIPT) {
      readScriptIn(call.operands(), via);
    }
  }

  private static boolean mayBeAnOption(String file) {
    return ShellScript.firstUnknown(file) == 0 && !file.contains("/");
  }

  private void readCallerOfAShell(String name, List<String> arguments, int options, Via via) {
    for (int at = 0; at < options && !arguments.get(at).equals("--"); at++) {
      Matcher found = SCRIPT_OPTION.matcher(arguments.get(at));
      if (found.matches()) {
        readScript(found.group(1), via);
        readScriptIn(arguments.subList(at + 1, arguments.size()), via);
        return;
      }
    }
    if (name.equals("sg") && !arguments.isEmpty()) {
      readScriptIn(arguments.subList(1, arguments.size()), via);
    } else if (name.equals("su")) {
      int own = arguments.indexOf("--") + 1;
      readShell(ShellCall.of(own == 0 ? List.of() : arguments.subList(own, arguments.size())), via);
    }
  }

  /** Words after a script that has no use for them are its rest, from a client that split it. */
  private void readScriptIn(List<String> operands, Via via) {
    if (!operands.isEmpty()) {
      readScript(operands.getFirst(), via);
    }
    if (operands.size() > 1 && !PARAMETER.matcher(operands.getFirst()).find()) {
      readScript(String.join(" ", operands), via);
    }
  }

  private void readScript(String script, Via via) {
    for (List<String> command :
        unreadable
            ? List.<List<String>>of()
            : ShellScript.commandsIn(script, via.parent().equals("bash"))) {
      read(command, new Via(via.depth(), via.sudo(), true, via.parent()));
    }
  }

  private void readActions(List<String> arguments, Via via) {
    List<String> command = null;
    for (String word : arguments) {
      if (command == null) {
        command = FINDS_ACTIONS.contains(word) ? new ArrayList<>() : null;
      } else if (word.equals(";")
          || (word.equals("+") && !command.isEmpty() && command.getLast().equals(ANYTHING))) {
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
    int unknown = ShellScript.firstUnknown(text);
    Set<Alias> into = via.depth() == 0 ? own : others;
    for (String before : via.sudo() ? List.of("", "sudo ") : List.of("")) {
      into.add(new Alias(before + (unknown < 0 ? text : text.substring(0, unknown).strip()), kind));
      if (unknown >= 0 && kind == Alias.Kind.RUN) {
        into.add(new Alias(before + text.substring(0, unknown), Alias.Kind.START));
      }
    }
  }
}
