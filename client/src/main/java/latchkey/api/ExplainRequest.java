package latchkey.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/explanations}. A command may hold a secret, so it stays out of the URL.
 *
 * @param arguments the command again, as a program and its arguments, for a device that sends those
 */
public record ExplainRequest(
    String user, String device, String command, @Nullable List<String> arguments) {
  public ExplainRequest(String user, String device, String command) {
    this(user, device, command, null);
  }
}
