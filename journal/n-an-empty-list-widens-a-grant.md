# An empty list widened a grant

**Found by** a model tester of identity and rights. `device_groups: []` beside `all_device_groups` means no further limit, so a template that came out empty gave a role on every device of those groups.

**Cause.** Exports, listings and audit records write a grant that has no such list in just that way.

**Fix.** It is refused if the stored grant has a list. A replay of the audit log drops the empty list first, since the edit was meant.

**What is left.** A new grant. The file that 0.5.0 exported and the one that a template left empty have the same bytes, and meet the same state.
Refusing both would stop that export from applying to a new cluster. Leaving the list out of listings would break programs that read it. So this half is a choice, and is open.

**Tests.** `ChangePlanTest.anEmptyListOfDeviceGroupsWidensNoGrant`. `norDoesOneAddAWideGrant` is expected to fail.
