package latchkey.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import latchkey.api.LocalLocksReply;
import latchkey.api.MarkSpec;
import latchkey.api.MarksRequest;
import latchkey.api.SubjectKind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey revoke}, {@code lock} and {@code unlock}: one batch of marks, all or nothing. */
abstract class MarkCommand implements Callable<Integer> {
  /** The marks that end something, and can report how far they have come. */
  abstract static class Ending extends MarkCommand {
    @Option(
        names = "--report",
        negatable = true,
        description =
            "Once saved, say which regions enforce it and which logins it cannot stop"
                + " (default: unless --json).")
    private @Nullable Boolean report;

    int end(String kind) throws IOException {
      List<MarkSpec> marks = marks(kind);
      ChangeOptions.FollowUp followUp =
          (client, credential, index, members) ->
              Enforcement.of(client, credential, withoutGroups(marks, kind, members), index);
      return change.submit(
          marking(marks),
          requireNonNullElse(report, !change.printsJson()) ? followUp : null,
          LocalLocksReply.HINT);
    }

    private List<MarkSpec> withoutGroups(List<MarkSpec> marks, String kind, List<String> members) {
      return Stream.concat(
              marks.stream().filter(mark -> mark.group() == null && mark.deviceGroup() == null),
              members.stream().map(member -> markOn(kind, member)))
          .toList();
    }
  }

  @Command(
      description = "End what a subject has now: its sign-ins, tokens and logins.",
      footer = ChangeOptions.EXIT_CODES)
  static final class Revoke extends Ending {
    @Override
    public Integer call() throws IOException {
      return end("revoke");
    }
  }

  @Command(
      description = "Revoke a principal, device or key, and bar anything new until an unlock.",
      footer = ChangeOptions.EXIT_CODES)
  static final class Lock extends Ending {
    @Option(
        names = "--here",
        description =
            "Lock principals or devices only in the region of the server that answers, even if it is cut off. Exits 0 once that region enforces it.")
    private boolean here;

    @Override
    public Integer call() throws IOException {
      if (!here) {
        return end("lock");
      }
      List<MarkSpec> marks = marks("lock");
      return change.submitHere(
          (client, credential, id) -> client.lockHere(credential, new MarksRequest(id, marks)));
    }
  }

  @Command(
      description = "Release a lock, a wrong-code lock or a local lock. What it ended stays ended.",
      footer = ChangeOptions.EXIT_CODES)
  static final class Unlock extends MarkCommand {
    @Option(
        names = "--lock",
        paramLabel = "INDEX",
        description =
            "Release only the lock saved at this index, or the local lock of this number.")
    private @Nullable Long lock;

    @Override
    public Integer call() throws IOException {
      return change.submitDated(
          marking(
              marks("unlock").stream()
                  .map(mark -> lock == null ? mark : mark.releasing(lock))
                  .toList()));
    }
  }

  @Parameters(
      arity = "1..*",
      paramLabel = "SUBJECT",
      description =
          "A principal's name, device:NAME, or the id of a sign-in, key or token. To revoke or lock, also group:NAME for principals and device-group:NAME for devices.")
  private List<String> subjects = new ArrayList<>();

  @Option(names = "--reason", paramLabel = "TEXT", description = "For the audit log.")
  private @Nullable String reason;

  @Mixin final ChangeOptions change = new ChangeOptions();

  List<MarkSpec> marks(String kind) {
    return subjects.stream().map(subject -> markOn(kind, subject)).toList();
  }

  static ChangeOptions.Submission marking(List<MarkSpec> marks) {
    return (client, credential, id) -> client.mark(credential, new MarksRequest(id, marks));
  }

  MarkSpec markOn(String kind, String subject) {
    return markOn(kind, subject, reason);
  }

  static MarkSpec markOn(String kind, String subject, @Nullable String reason) {
    String[] parts = subject.split(":", 2);
    if (parts.length == 1) {
      return MarkSpec.of(kind, SubjectKind.PRINCIPAL, subject, reason);
    }
    return switch (parts[0]) {
      case "principal" -> MarkSpec.of(kind, SubjectKind.PRINCIPAL, parts[1], reason);
      case "device" -> MarkSpec.of(kind, SubjectKind.DEVICE, parts[1], reason);
      case "sign-in" -> MarkSpec.of(kind, SubjectKind.SIGN_IN, subject, reason);
      case "key" -> MarkSpec.of(kind, SubjectKind.KEY, subject, reason);
      case "token" -> MarkSpec.of(kind, SubjectKind.TOKEN, subject, reason);
      case "group" -> MarkSpec.ofGroup(kind, false, parts[1], reason);
      case "device-group" -> MarkSpec.ofGroup(kind, true, parts[1], reason);
      default ->
          throw new IllegalArgumentException(
              "a subject is a name, or starts with device:, group:, device-group:, sign-in:, key: or token:");
    };
  }
}
