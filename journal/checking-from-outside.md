# Checking from outside

**Problem.** The drill and the product were written side by side, and share codecs and one reading
of the design. A misreading common to both would pass every drill.

**Choice.** `independent-check/` was written from the design and the docs alone, in another language,
with its own clients and checker.

## What a record can prove

A client sees only that a decision fell between its send and its answer, and a fault has the same
doubt at each end. So each rule has a sure side and a possible side. A permit is a violation only if
a mark surely killed the login and its deadline had surely passed. A denial is one only if nothing
possibly explains it. Every login gets a line of its own, so a command belongs to exactly one, and
the checker needs no model of lines and bars; one directed scenario covers a shared line.

| Option | Why not |
|---|---|
| A linearizability search | The promises are deadlines and at-most-once rules, which a direct pass checks in seconds |
| Excuse any denial near any fault | With four lanes of faults, nearly every moment is near one. A store that forgot its logins would pass |
| Excuse a member's whole absence | Two of three must serve. Only the elections at each end are excused |

The checker tells "cannot decide" from a refusal on the merits by the reason that the device is
given. A reworded reason makes the check fail, not pass.

## What it found

- A command whose home shard did not answer was held 1.93 s (median of 975), not 1.5 s, and 29 denials
  came after 2 s, where a device may already have run the command. Fixed in a057c43: longest 1.69 s.
- The docs did not say that a directory override ends every sign-in.

## Wrong guesses, all in the check

- It sent `do reload` to Linux hosts as `/usr/bin/do reload`, which is a program named `do`. It now
  sends the bare word, and expects the same answers.
- It expected a late unlock to be saved with no effect. The API answers 409, which it now requires.
- It expected the admin's sign-in to outlive a directory override. It now requires earlier logins to end.
- It opened a flood's 200 logins one by one after seeing the cut. On a busy machine that outlasted
  the cut, and the run failed because P10 had no case. They are now opened beforehand.

A separate model review: the first two are as strict. The last two had each lost something, now put
back: nothing asserted that an earlier *sign-in* ends at an override, and the flood's live marks were no longer shuffled among the rest.
