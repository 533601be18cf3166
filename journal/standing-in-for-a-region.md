# Standing in for a region

## The problem

A dead region's devices took no login, just when engineers need them. The only way out was to edit each device's region, which ended every shell twice.

## The design

A token already names the one shard that can spend it, so any region can mint safely. The hard part is the commands, which name no token. The login name is all that they carry, so it names the region.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the region goes | Two bits of the tag, marked by the last letter `t` or `v`. That leaves 34 bits of hash | A ninth character would not fit the shortest names. A region relative to the home changes its meaning in a drain |
| Who decides | The client asks, and the server still tries the home's store for 1 s | A server alone cannot tell a dead region from a cut one, whose devices reach no stand-in |
| How the server tries the home | One shared empty read, repeated until it is answered | A real mint first could leave two tokens and two audit records for one request |
| How a client finds dead servers | After 0.5 s of silence it asks all for their status at once | In turn, each costs 3 to 10 s. Sending the mint to several would add to an overload |
| A Linux look-up of the name, before any login | The mint leaves a row with no rights, which marks retire like any other | Passing every well-formed tag would let a stranger make accounts on SONiC |
| Platforms that never ask | They keep the plain name | A stock `sshd` takes no other |
| Their starts and stops | They go to the home, and are copied to the other regions if no login there explains them, or if they come to a server abroad | Copying all of them would cost every shard a commit for every server's batch |

## What went wrong

- I took "never asks" too literally. Junos asks for a shell after its login, under the plain name, and that went to the dead home and was denied. The simulation's 222 seeds passed, and the first drill showed it.
  Such an exec now asks the other regions if the home says no, or takes over 100 ms.
- Three seeds refused a Linux look-up under a stand-in's name. The checker expected a name to last until it is retired, as a standing name does. A stand-in's is known only while its token or login is good, and with that rule the three pass.
- The first drill ran on four CPUs with the optimizing compiler. Besides the Junos fault, the restarted region starved and denied about 60 good commands for want of a lease. Without that compiler, as the test runner does on small machines, the drill passed. So the return of a region has not been shown to be clean on a starved machine.

## What it costs

A device pays one time-out for each dead server before it reaches the other region, which is 6 to 10 s with two. No server can shorten that.
Shells that were open when the region died are denied until it is back. A stand-in's yes is kept for only 5 s by another region's server.

## Runs

| Run | Result |
|---|---|
| `StandInIT`: the command against a silent region, and a drill with a cut and a loss of power at 20 sessions a second | Passed twice |
| Seeds 9152000 to 9152479 at ed1103d5 | Clean |
| `bench/lost-region.json --scale 0.01 --wan-rtt 80ms --seed 9152` on four CPUs, at the same commit | **Failed**, with 48 wrong denials of 125,530. The longest gap was 6.3 s, 97.2% of sessions completed, and no permit was wrong |

All 48 were `no_store` while the machine's CPUs were full with the returning region's start. The three examples in the report are shells from before the outage, asked through other regions 10 to 11 s after the launch.
A store that was still starting would explain them, but that was not confirmed. It has not been run at the peak.

A later run of the same command, just after e7b17b32, **failed** with 554 wrong denials of 123,086, and no wrong permit. 476 were `no_store`, 72 `no_lease` and 6 `overloaded`.
The four CPUs were full for 35 s from the launch. The logs confirm that the store was still starting: its members elected a leader 7 s after their start, and that leader took 15 s more to catch up with its log of 3,398 entries and 1.4 MB.
The checker allows 10 s in all. A server of the region opened its ports 14 s before it had a lease, so devices that came back to it were refused.
Why so short a log took so long has not been profiled. Members do not lower their optimizing compiler's priority as servers do, which is one guess.
