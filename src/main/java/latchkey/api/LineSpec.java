package latchkey.api;

import org.jspecify.annotations.Nullable;

/**
 * A line. A field that the device does not keep stable is absent.
 *
 * @param protocol {@code tacacs} or {@code radius}
 */
public record LineSpec(
    String device,
    String user,
    String protocol,
    @Nullable String remoteAddress,
    @Nullable String port) {}
