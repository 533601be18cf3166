package latchkey.api;

import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/tokens}.
 *
 * @param standIn true to mint in the server's region if the device's own cannot be reached
 */
public record TokenRequest(String device, @Nullable Boolean standIn) {
  public TokenRequest(String device) {
    this(device, null);
  }
}
