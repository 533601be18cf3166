package latchkey.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import latchkey.api.Replay;

/** Words what a dry run found in the audit log. It never passes silence off as agreement. */
final class ReplayText {
  private static final int NOTHING_JUDGED = 1;
  private static final int INCOMPLETE = 4;

  private static final Map<String, String> REASONS =
      Map.of(
          "masked", "a secret in them is masked",
          "unknown_user_or_device", "their user or device has no record",
          "device_never_asks", "their device never asks about commands",
          "depends_on_time_or_login",
              "a changed grant depends on the time, the address, a request or an emergency");

  private ReplayText() {}

  static int exitCode(Replay replay) {
    if (!replay.unanswered().isEmpty()) {
      return INCOMPLETE;
    }
    return replay.judged() == 0 && !replay.concernsNobody() ? NOTHING_JUDGED : 0;
  }

  static String of(Replay replay) {
    var lines = new ArrayList<String>();
    if (replay.concernsNobody()) {
      lines.add("The change touches no stored principal's rights, so no command was replayed.");
    } else if (replay.judged() == 0) {
      lines.add(
          "Nothing was compared: that period has no command to judge from those whom the change concerns. Devices must send command accounting, or servers set audit_commands.");
    } else {
      lines.add("Judged %d records, from about %s on.".formatted(replay.judged(), replay.oldest()));
      table("Would now be denied", replay.newlyDenied(), replay.denials(), lines);
      table("Would now be permitted", replay.newlyPermitted(), replay.permits(), lines);
    }
    for (Replay.NewPrivilege it : replay.privileges()) {
      lines.add(
          "%s would get privilege %d in place of %d, as on %s."
              .formatted(it.user(), it.after(), it.before(), it.device()));
    }
    replay
        .unjudged()
        .forEach(
            (reason, count) ->
                lines.add(
                    "Could not judge %d records: %s."
                        .formatted(count, REASONS.getOrDefault(reason, reason))));
    replay
        .unanswered()
        .forEach(it -> lines.add(it + " did not answer, so its records may be missing."));
    return String.join("\n", lines) + "\n";
  }

  private static void table(
      String title, long total, List<Replay.Changed> rows, List<String> lines) {
    lines.add(title + ": " + (total == 0 ? "none of them." : total + " commands."));
    if (rows.isEmpty()) {
      return;
    }
    var cells = new ArrayList<List<String>>();
    cells.add(List.of("COUNT", "USER", "ROLE", "COMMAND", "EXAMPLE"));
    for (Replay.Changed row : rows) {
      String example = row.device() + ": " + row.example();
      cells.add(
          Stream.of(Long.toString(row.count()), row.user(), row.role(), row.command(), example)
              .map(Terminal::oneLine)
              .toList());
    }
    lines.addAll(new Aligner().lines(cells));
    long unlisted = total - rows.stream().mapToLong(Replay.Changed::count).sum();
    if (unlisted > 0) {
      lines.add("and " + unlisted + " rarer ones");
    }
  }
}
