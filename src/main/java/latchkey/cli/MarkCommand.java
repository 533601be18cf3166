package latchkey.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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

    @Override
    ChangeOptions.@Nullable FollowUp followUp(List<MarkSpec> marks) {
      return requireNonNullElse(report, !change.printsJson())
          ? (client, credential, index) -> Enforcement.of(client, credential, marks, index)
          : null;
    }
  }

  @Command(
      description = "End what a subject has now: its sign-ins, tokens and logins.",
      footer = ChangeOptions.EXIT_CODES)
  static final class Revoke extends Ending {
    @Override
    MarkSpec mark(SubjectKind subject, String name) {
      return MarkSpec.of("revoke", subject, name, reason);
    }
  }

  @Command(
      description = "Revoke a principal, device or key, and bar anything new until an unlock.",
      footer = ChangeOptions.EXIT_CODES)
  static final class Lock extends Ending {
    @Override
    MarkSpec mark(SubjectKind subject, String name) {
      return MarkSpec.of("lock", subject, name, reason);
    }
  }

  @Command(
      description = "Release a lock, or a wrong-code lock. What it ended stays ended.",
      footer = ChangeOptions.EXIT_CODES)
  static final class Unlock extends MarkCommand {
    @Option(
        names = "--lock",
        paramLabel = "INDEX",
        description = "Release only the lock saved at this index.")
    private @Nullable Long lock;

    @Override
    MarkSpec mark(SubjectKind subject, String name) {
      MarkSpec mark = MarkSpec.of("unlock", subject, name, reason);
      return lock == null ? mark : mark.releasing(lock);
    }
  }

  @Parameters(
      arity = "1..*",
      paramLabel = "SUBJECT",
      description = "A principal's name, device:NAME, or the id of a sign-in, key or token.")
  private List<String> subjects = new ArrayList<>();

  @Option(names = "--reason", paramLabel = "TEXT", description = "For the audit log.")
  @Nullable String reason;

  @Mixin final ChangeOptions change = new ChangeOptions();

  abstract MarkSpec mark(SubjectKind subject, String name);

  @Override
  public Integer call() throws IOException {
    List<MarkSpec> marks = subjects.stream().map(this::markOn).toList();
    return change.submit(
        (client, credential, id) -> client.mark(credential, new MarksRequest(id, marks)),
        followUp(marks));
  }

  ChangeOptions.@Nullable FollowUp followUp(List<MarkSpec> marks) {
    return null;
  }

  private MarkSpec markOn(String subject) {
    String[] parts = subject.split(":", 2);
    if (parts.length == 1) {
      return mark(SubjectKind.PRINCIPAL, subject);
    }
    return switch (parts[0]) {
      case "principal" -> mark(SubjectKind.PRINCIPAL, parts[1]);
      case "device" -> mark(SubjectKind.DEVICE, parts[1]);
      case "sign-in" -> mark(SubjectKind.SIGN_IN, subject);
      case "key" -> mark(SubjectKind.KEY, subject);
      case "token" -> mark(SubjectKind.TOKEN, subject);
      default ->
          throw new IllegalArgumentException(
              "a subject is a name, or starts with device:, sign-in:, key: or token:");
    };
  }
}
