# A new feature gets no judge of its own

## Problem

Emergency access and service passwords came with four checkers, two for the drill and two for the simulation. A second reading found them weaker than the old ones in three ways. They took silence for a denial, though a device runs the command on silence. They allowed 10 s after a heal at a server that was already `current`. And the drill's counted a refused request to extend as the second person.

The cause was the same each time. Each checker had its own small judge, with a yes or no for an answer, and so lacked all that the old judges had learned.

## Options

| Option | Why it lost or won |
|---|---|
| Add the three missing rules to each checker | It repeats the old judges' lists of what excuses silence, and would miss their next rule too |
| Make these requests ordinary sessions of the load | A session assumes a code or key sign-in, the lab's two roles and the ceiling. Each of a dozen checks would need an exception |
| **Record each answer as the load does, and let each checker say only what is owed** | Chosen. The drill's `Judge` weighs it. The simulation's `Judge.served` and `CommandCheck.checkAnswered` say when an answer is due |

The one thing that the judge could not be left to do is the ceiling, since an extension is its exception.

## What else became stricter

- The drill asks each server for its state at every turn. Once it has said `current`, it must refuse the sign-in at once. A lease from before a cut can still say so, so the first 2 s after the sign-in do not count.
- Both checkers paired any two people's requests to extend. A server that reused the second person as the next extension's first would have passed. A request is now gone once a later one has been answered.
- A sign-in in a cut, and the second person's request, are now owed a yes. A good service password is owed one through faults too, and not only in peace.

## Planted lies

| Lie | Where | The old checkers, by reading unless it says otherwise |
|---|---|---|
| ERROR, a timeout or a broken connection where a denial is owed | `NightCheckTest`, `RotationCheckTest` | Passed it, or had no record of it |
| A refused request to extend as the first or the second of the two | `NightCheckTest` | Took it as the first |
| Access at a server that has said `current` | `NightCheckTest` | Passed it for 10 s |
| Six bugs in the product, from `an-emergency-outlasts-the-heal` on | `scripts/plant_bugs.py` | Missed five, when run. |
| Two overlapping mints that both get a spare name | `SpareNameLiesTest` | Let each excuse the other |

## What the stricter checks found

No fault of the product. 100 seeds of `EmergencyRun` passed. The drills ran on 4 CPUs of a busy machine:

| Drill | Result |
|---|---|
| A form of 62 s, which `DrillIT` now runs, with its own seed | Passed twice |
| The same with seed 5 | **Failed** on one of 22,047 requests. A service's login got `no_store` 3.5 s before the run began, while the load warmed up. The log shows a member's loop stuck for 800 ms. The old checker would have dropped that answer. We changed nothing: `DrillIT` demands 8 CPUs |
| `bench/emergency.json` | **Failed** with 166 wrong denials, which were the checker's mistake. The load had locked the service's switch, and a mark on a device retires a service's names there. Neither new checker knew of the load's marks |

Both now ask `Marks` about their device. A denial is owed after such a mark's deadline, and a permit while the region cannot have heard of it. The same recorded history then passed.

The narrower excuse for spare names ran on 600 seeds, and a model tester ran 250 more. One of those failed, seed 730100249. We guessed that the narrowing was at fault, but the earlier excuse fails it too. A move had ended the user's login, and the new home lists its shell with no owner. A login under the plain name would revive that shell, so the spare name is right. The excuse now has that case.

## Left as it was

The drill's `Intruder`, which tries a local lock, still records only answers that are a yes or a no.

Once the load has marked a service's switch, every later try is denied for that reason, and shows nothing about the password. So `bench/emergency.json` with its own seed tests the revocation of a password in the east, and not in the west. The service should move on to the name that the refusal gives.
