# Splitting the build into modules

## The problem

The product was one jar of 112,000 lines, and a sixth of it was the lab and the drill. Only `ArchitectureTest` kept the packages in order.
A program that wanted the Java client got Raft and Kafka with it.

## What was decided

Eleven Maven modules follow the packages, which had no cycles. No package changed its name. Before the move, four classes left the lab's package,
because ordinary commands use them: `LabFile`, `JsonFiles`, `Grower` and `Patience`.

**Where each test went** was computed from the class files. A test stays with its package if all that it uses is in that module or an earlier one.
About half of the test files could. The rest use the simulation or a lab, and are in `tests`. Fixtures travel in test jars.

**Keeping the lab off a server's class path** had three options. The difficulty is the ahead-of-time cache, which fits only a class path that begins with the one that recorded it.
The general cache is recorded by a rehearsal, which needs the lab.

| Option | Why, or why not |
|---|---|
| The launcher adds the lab's jar only for `lab`, `demo` and `drill` | Members and commands could no longer use the general cache. Not built |
| Load the lab as a service, through a class loader of its own | The drill's load would be expected to lose its recorded profiles, and so start cold in every timed test. Not built |
| A second jar, `latchkey-server.jar`, whose manifest leaves the lab out | Chosen. Servers had a cache of their own already. A lab's server appends the lab's jar, and `-XX:AOTMode=on` shows that the cache still fits |

The costs: a server whose own cache is stale can no longer use the general one, and members still have the lab on their class path, unloaded.

`src/main/resources/jvm` and `src/test/resources/workloads` stayed at the root, since the manual of 0.4.0 tells users those paths.

## What went wrong

- Maven 3.8 finds a sibling's classes only if its compile phase ran in the same call. The lanes run one test plugin many times at once, and must not compile.
  The profile `built` runs those phases with every plugin skipped.
- One failed unit test would hide all later modules. The lane now tells Maven to go on, and reads the sums itself.
- `dependency:build-classpath` trims a separator that is a space, and silently used a colon. Ant's `pathconvert` writes the server's manifest instead.
- The first rehearsal failed because the JVM flags were in no module's resources. The build passed anyway, as it is meant to without a cache.
  The second failed on the folder that the first had left. The build now deletes that folder.
- The alert rules' test names them by a relative path, which the move broke. Only the full suite showed it. The lanes also cleared only the root's linted classes.
