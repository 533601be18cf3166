package latchkey.api;

import java.util.List;

/**
 * {@code POST /v1/role-requests}: asks for a role for a time.
 *
 * @param duration such as {@code 4h}
 */
public record RoleRequest(
    String requestId, String role, List<String> devices, String duration, String reason) {}
