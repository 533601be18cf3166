# A search that lacks nothing, or says so

## The problem

A search reads only members' audit files. At b37bf76 it could lack acknowledged records and still call their region answered, in three ways.

| The record was only | For how long |
|---|---|
| In a deposit less than a second old, or one that was settled while the members were being read | Until its server wrote it |
| On its server and one member, which had just died | Until the server sent it to another, about 1.5 s |
| On a server and a member that shared a machine, as in `examples/topology.yaml` | For good, if the machine was lost. That broke P13 too |

A deposit that was older named the region at once, though it would be written three seconds later. That failed `AuditIT` in CI.

## Options

Only the last of each pair was built.

| Question | Rejected | Chosen |
|---|---|---|
| Deposits | Return them as results. They have no `run` and `seq` yet, so pages would have no stable order and copies could not be told apart | Wait for those that the shard held when the search began, and only then read the members. A busy region adds one settlement, about 0.1 s |
| A silent member | Wait a fixed time and look again. That is a guess, and is wrong if the server died too | Each server's poll names the records that it has not seen on two members. The other members say when they hold those |
| A shared machine | Compare host names. We tell operators to give each member a name of its own | Members report their kernel's boot id, and a server passes over those with its own |

A lab has every process on one kernel. So machines count only where a region's members report at least three.

## What was checked

| Run | Result |
|---|---|
| A drill on three machines laid out as in the example, seed 7102. It destroyed a server, a member, and twice a machine with both. It filled one disk, froze another, and cut the region's power | Passed. All 198,294 acknowledged records were found |
| `lost-machines`, and the same with "acknowledge after one copy" planted | Passed; and failed with 104 of 15,968 records missing |
| Five servers destroyed in turn at 300 sessions a second, seed 7101, and the same with deposits dropped | No record missing, but a cold server on the full machine gave two denials for want of its store; and 7 of 91,421 missing |
| 18 kills and destructions under a script's own load, with a search at once after each, and an export to syslog | No search was short without saying so. The final search and the export each had all 114,958 records. 225 had been recovered from deposits |
