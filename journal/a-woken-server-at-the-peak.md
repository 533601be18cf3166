# A woken server denies good commands at the peak

## What happened

`retransmit-storm.json` pauses a server for 6 s. In two runs, it then denied good commands as `overloaded` with no excuse: nine with seed 963893591 (99ff6597) and two with seed 904101845 (334dbf64).
In the four examples that we read, the denial left 0.54 to 0.71 s after the wake. That was 0.04 to 0.2 s before the device could give up, at 3 or 5 s. So `Deadlines` did its job, and the decision was what came late.

The machine was full. While the woken server worked off its queue, its device threads ran 1.5 to 1.8 s in each second and waited about 2 s for a CPU. Its loop ran 0.2 s and waited 0.6.

## The cause, from the code

We kept no trace of a single request, so this is inferred.

1. Each command that was read before the new lease put a task and a timer on the loop, and asked its shard as well, though its line was cached. A woken server has thousands. The lease's own steps queued among those.
2. Once the lease came, the loop answered them one by one. A command whose deadline fell meanwhile was denied, **though the server had a lease and a cached yes for it**.
3. A line is read again every 15 s, and its yes is old after 20. After a pause of 6 s about a tenth are old. Those wait 50 ms for their shard, by a timer on the same loop.

## The fix

| Change | Commit | Test |
|---|---|---|
| Commands that lack only a lease share one wait for each 50 ms. The shard is asked only about those that the cache cannot then answer | fb4731ce | The existing `PausedServerTest` |
| At its deadline, a command is judged once more from the cache, on its own device thread | fb4731ce | `TacacsListenerTest` |
| An old yes will do then, as it does when a shard is silent for 50 ms | 7a1c2fab | `DeadlineTest` |

The second run above had the first two changes. A permit at the deadline passes the same lease, marks and rules as any other. It is not audited by itself, since the command's first decision is still on its way to the log.

**What is left:** a command whose line is not cached, or a server that still has no lease, is denied in time as before. That is known issue 24.

## A server that keeps losing its lease

At ten times the peak, two servers whose hosts withheld two thirds of their CPUs denied 59,000 and 132,000 good commands, beside healthy neighbours. We read the first one's log. It lost its lease every 5 to 10 s for two minutes.
It never closed its port, which a server does only under a twelfth of a CPU, where it could no longer deny in time.

Closing the port for want of a lease would spare those denials. But a device that has a fallback and lists one server would then run every command. And when the witness is in trouble, all servers lose their leases at once, each believing the others well.
So it still denies. That is known issue 25. A device with `no_fallback` moves on by itself.

## What later runs showed

[Later storms](the-storms-on-one-machine.md#the-storm-again-and-a-throttle-that-was-wrong) had all three changes. One on a host that withheld up to five CPUs still denied nine good commands (seed 745608438). Another denied two good Linux look-ups, 0.6 and 0.7 s after the wake (seed 224677780).
A look-up waits on the loop, and the second judgement at the deadline is only for commands. We did not extend it. A storm at a fiftieth of the scale, on four full CPUs, denied one good command 0.58 s after the wake (seed 259407729), and we kept no log of it.

So we logged each deadline in a run with eight pauses, on the same CPUs. Of 21 commands that reached theirs, 12 had a lease and a cached yes by then, which the fix uses.
The other nine had a cached yes but **no lease yet**, 108 to 188 ms after the wake. The lease came 0.1 to 0.33 s after it. That run failed with every CPU full throughout.
Such a server cannot know whether the shell was revoked during its pause, and its device is about to run the command. That stays known issue 24.
