package latchkey.api;

/** {@code POST /v1/upgrades}: commit the server's feature level, or only check that it could be. */
public record UpgradeRequest(boolean dryRun) {}
