package latchkey.api;

import java.util.List;

/** Gives groups of principals a role on groups of devices. The group {@code *} is everything. */
public record GrantSpec(
    String name, List<String> principalGroups, List<String> deviceGroups, String role) {}
