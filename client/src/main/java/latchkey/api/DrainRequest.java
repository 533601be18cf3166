package latchkey.api;

import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/drains}: give a region's devices another home.
 *
 * @param to the region itself, to take them back
 * @param lost wait for nothing from the region, and end the logins that it has
 */
public record DrainRequest(String region, String to, @Nullable Boolean lost) {}
