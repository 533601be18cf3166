package latchkey.cli;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import latchkey.api.LineSpec;
import latchkey.api.LoginsReply;
import org.jspecify.annotations.Nullable;

/** Logins and bars as lines of text. */
final class LoginTable {
  private static final List<String> HEADINGS =
      List.of("USER", "DEVICE", "ADDRESS", "PROTOCOL", "FROM", "PORT", "STATE", "OPENED", "TOKEN");

  private LoginTable() {}

  static List<String> of(List<LoginsReply.Login> logins, List<LoginsReply.Unnamed> unnamed) {
    var rows = new ArrayList<List<String>>(List.of(HEADINGS));
    for (LoginsReply.Login login : logins) {
      boolean disconnecting = login.disconnect() && login.state().equals("unstoppable");
      Instant opened = Instant.parse(login.openedAt()).truncatedTo(ChronoUnit.SECONDS);
      String state = disconnecting ? "unstoppable*" : login.state();
      rows.add(row(login, state, opened.toString(), login.token()));
    }
    unnamed.forEach(it -> rows.add(row(it, it.state(), "-", "-")));
    var lines = new ArrayList<>(new Aligner().lines(rows));
    if (rows.stream().anyMatch(row -> row.get(HEADINGS.indexOf("STATE")).endsWith("*"))) {
      lines.add(
          "* The device is sent a Disconnect-Request. The login goes once the shell has ended.");
    }
    if (!unnamed.isEmpty()) {
      lines.add(
          "A row with no token stands for shells whose logins are no longer known one by one.");
    }
    return lines;
  }

  static String describe(LineSpec line) {
    return "%s on %s over %s%s%s"
        .formatted(
            nameOf(line),
            deviceOf(line),
            line.protocol(),
            line.remoteAddress() == null ? "" : " from " + printable(line.remoteAddress()),
            line.port() == null ? "" : " at port " + printable(line.port()));
  }

  private static List<String> row(LoginsReply.Row row, String state, String opened, String token) {
    LineSpec line = row.line();
    return List.of(
        nameOf(line),
        deviceOf(line),
        printable(row.address()),
        line.protocol(),
        printable(line.remoteAddress()),
        printable(line.port()),
        state,
        opened,
        token);
  }

  private static String nameOf(LineSpec line) {
    return requireNonNullElse(line.loginName(), line.user());
  }

  private static String deviceOf(LineSpec line) {
    return line.box() == null ? line.device() : line.device() + "@" + line.box();
  }

  /** A device sends any text that it likes, and none of it may steer the terminal. */
  private static String printable(@Nullable String text) {
    return requireNonNullElse(text, "-").replaceAll("[^ -~]", "?");
  }
}
