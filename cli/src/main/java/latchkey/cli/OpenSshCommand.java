package latchkey.cli;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Stack;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** A command that takes the command line of one of OpenSSH's programs. */
abstract class OpenSshCommand implements Callable<Integer> {
  @Mixin final ClusterOptions cluster = new ClusterOptions();

  private final SshWords.Program program;
  private @Nullable SshWords words;

  OpenSshCommand(SshWords.Program program) {
    this.program = program;
  }

  final SshWords words() {
    return requireNonNull(words);
  }

  /** These lead another run to the same cluster. A key's file may be a pipe, and so used up. */
  final List<String> clusterOptionsButTheKey() {
    return words().ours().stream()
        .filter(it -> !it.startsWith("--key-file=") && !it.equals(SshCommand.AS_JUMP_HOST))
        .toList();
  }

  /** Leaves only our own options to the usual parser. */
  static final class Splitter implements IParameterPreprocessor {
    @Override
    public boolean preprocess(
        Stack<String> args, CommandSpec spec, @Nullable ArgSpec arg, Map<String, Object> info) {
      var command = (OpenSshCommand) spec.userObject();
      SshWords words;
      try {
        words = SshWords.parse(command.program, args.reversed(), it -> takesAValue(spec, it));
      } catch (IllegalArgumentException e) {
        throw new ParameterException(spec.commandLine(), e.getMessage(), e);
      }
      if (words.operands().isEmpty()
          && words.ours().stream().noneMatch(it -> it.matches("-h|--help"))) {
        throw new ParameterException(spec.commandLine(), "Missing a DEVICE");
      }
      command.words = words;
      args.clear();
      args.addAll(words.ours().reversed());
      return false;
    }

    private static boolean takesAValue(CommandSpec spec, String name) {
      OptionSpec option = spec.optionsMap().get(name);
      return option != null && option.arity().min() > 0;
    }
  }
}
