package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/explanations}. A command may hold a secret, so it stays out of the URL.
 *
 * @param arguments the command again, as a program and its arguments, for a device that sends those
 * @param at the time to judge by, if not now
 * @param fromAddress where the user comes from. With none, every grant's addresses are taken to fit
 * @param emergency to judge for an emergency sign-in
 */
public record ExplainRequest(
    String user,
    String device,
    String command,
    @Nullable List<String> arguments,
    @Nullable String at,
    @Nullable String fromAddress,
    @Nullable Boolean emergency) {
  public ExplainRequest(
      String user, String device, String command, @Nullable List<String> arguments) {
    this(user, device, command, arguments, null, null, null);
  }

  public ExplainRequest(String user, String device, String command) {
    this(user, device, command, null);
  }
}
