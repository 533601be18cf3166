package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A family of devices: how its requests are understood, and how its replies are worded.
 *
 * @param like a shipped platform, which gives each field that is left out here. Without it, {@code
 *     line} and {@code grammar} are needed
 * @param known {@code untried}, {@code recalled}, {@code documented}, {@code observed} or {@code
 *     tested}
 * @param line {@code own_port}, {@code shared} or {@code unasked}
 * @param numberedNames {@code plus} or {@code dot}
 */
public record PlatformSpec(
    String name,
    @Nullable String like,
    @Nullable String title,
    @Nullable String known,
    @Nullable String notes,
    @Nullable String line,
    @Nullable Boolean looksUpBeforeLogin,
    @Nullable Boolean checksAreAdvice,
    @Nullable Integer longestUserName,
    @Nullable String numberedNames,
    @Nullable List<String> services,
    @Nullable List<String> startCommands,
    @Nullable List<String> stopCommands,
    @Nullable Boolean passwordInStart,
    @Nullable Boolean terminalInRecords,
    @Nullable Grammar grammar,
    @Nullable List<Reply> replies,
    @Nullable Boolean junosPatterns,
    @Nullable Boolean netconfAtFullPrivilege,
    @Nullable Integer lowestPrivilege) {

  /** What the signs in a command line mean. */
  public record Grammar(
      @Nullable List<String> traits,
      @Nullable List<Filter> filters,
      @Nullable List<String> writers,
      @Nullable List<String> programs) {}

  /**
   * A word after a pipe that only chooses what is shown.
   *
   * @param exact true if it cannot be shortened
   * @param arguments an RE2 pattern of all that may follow it. Without one, the rest is its pattern
   */
  public record Filter(String name, @Nullable Boolean exact, @Nullable String arguments) {}

  /**
   * Attributes that grant a shell.
   *
   * @param privilege the level or the range of levels that gets them. Without it, every level does
   */
  public record Reply(
      @Nullable String privilege, @Nullable List<String> tacacs, @Nullable List<Radius> radius) {}

  /** A RADIUS attribute, with exactly one of the last two fields. */
  public record Radius(
      @Nullable Integer vendor, Integer type, @Nullable String text, @Nullable String number) {}
}
