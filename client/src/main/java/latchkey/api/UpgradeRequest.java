package latchkey.api;

import tools.jackson.databind.annotation.JsonDeserialize;

/** {@code POST /v1/upgrades}: commit the server's feature level, or only check that it could be. */
public record UpgradeRequest(@JsonDeserialize(using = NeverNull.class) boolean dryRun) {}
