# K208: a starved server kept its devices, and was silent to a revoked shell

**Found by** a model tester. At 5% of a CPU, 22 owed denials took 3.0 to 4.8 s, and at 2% most came too late. A device with a fallback then runs the command.
The server could already send some devices on, but only those with no fallback, which are the ones that silence does not harm.

## The choice

A refused connection sends a device to its next server at once. If it has no next server, it runs the command at once, which is worse than a denial that is sometimes late.
So the port may close only while other servers are known to be well, and must open when they are not. The manual already asks for two servers on each device.

## What was tried

The test is `faults/revocation-starved-server-is-silent-to-a-revoked-shell.py`: a revoked shell asks 60 times a second for 15 s, and its device has two servers and waits 3 s.
The tester's own script has one server. It still fails, and no design that we know would pass it: the server's background work alone takes all of its 2%.

| Design | 5% of a CPU | 2% |
|---|---|---|
| The server's loop suspects starvation, reports it in a poll, and closes if the witness's answer says that the others are well | All denied; moved after 2.1 s | **897 and 185 of 900 ran** |
| The witness says in every renewal how the others are, and a thread of its own closes the port | 47 of 900 ran | 89 and 39 ran |
| **The same, and it hangs up on what it has accepted too** | **All denied; moved after 0.2 s** | **5 ran**, all sent in the first 0.15 s |

Each cell is one run, on a machine whose host withheld up to two fifths of its CPUs. The first design needed no new field, and so would have worked at feature level 6. **We guessed wrongly that a round trip is cheap.** At 2% a cold server gets 20 ms a second, and the audit log's threads, the compiler
and the loop share that. In one run the answer came after 3.8 s, and starting a thread and closing each worker's sockets took seconds more. In the other it never came.
So nothing on the way to the close may wait for another thread, load a class or use the network.

## The design

- Each renewal has `othersAreWell`, from feature level 7. The witness counts the servers at most once in a millisecond for each ten of them.
- The thread sleeps 230 ms at a time. If a sleep overruns, it looks closely for two more stops, with under a twelfth of a CPU used meanwhile. One pause or collection is therefore not enough.
- It then spins to see what it can get, and shuts the listening sockets itself. The port stays bound. The workers close every connection, even one that is owed a reply.
- It spins again twice a second while the port is closed, because an idle server shows no sign of starvation. Without that it would open, fail and close again.
- It reports that it cannot keep up, so its neighbours stop counting on it.

## What is left

- Two servers that are starved at the same moment both close, each on the word that it had before. They open again at their next renewals. A third server of another region covers that time, and silence would not have.
- A device that lists only the starved server now runs commands at once, where before some were denied in time.
- A worker that is deep in a cold request closes its connections late. So at 2% a few commands of the first moment still meet silence.
- A stop of over 3 s that comes with no warning is a pause, and nothing can be done within it.
- The servers of a crowd lower their own priority, so they are left out.

## The script with one server, measured

It still exits 1. We measured a server's threads while a revoked shell asked 60 times a second, on two CPUs of a busy virtual machine. Each cell is one run of 480 commands. "Warm" is after 30,000 more.

| Share of a CPU | Cold | Warm |
|---|---|---|
| No limit | All in time, with 159 ms of CPU a second | All in time, with 114 ms |
| 10% | All in time | |
| 5% | All in time | All in time |
| 2%, which is 20 ms a second | **6 in time** | **427 in time**, and 53 late |
| With no commands, and no limit | 14 ms a second | 6.6 ms |

With no limit, a warm server's 114 ms are 52 on its loop, which asks the shard, 33 for the audit record, and 26 on the device threads. Under a limit it works in batches, and needs far less for each command.

The script starves a server that is seconds old. Its idle work, part of it the compiler's, then takes 14 of the 20 ms. That leaves 0.1 ms for each command, and the device threads alone took 0.17 ms at a share of 5%.

**So no design passes at every share, and this one fails between 5% and 2%.** A process that gets less CPU than its answers need must be late, silent or refuse, and a device with a fallback and no other server runs the command in all three cases.
We do not claim that 2% is beyond every design. A server that was compiled ahead of time, cached its denials and dropped their audit records might pass. But a cached denial would refuse the next good login on that line, and the threshold would only move. Two servers on each device, and no fallback, remove the case.

The script with two servers failed one run of three: 38 of 900 commands met silence, while other work shared its CPUs. Its lab's logs were not kept. In the other two the port closed after 1.0 s, and the slowest command reached the second server after 1.2 s.
The lab's limiter makes a process pay back an overrun, so a limiter that is 60 ms late stops it for 3 s. That would explain the failure, but is not proven. Closing accepted connections from the watching thread would have gained only 0.2 s in those runs, and was not built.

## The script with two servers, traced

At 4c6d7fe3 we starved a fresh server seven times, on two CPUs, while another process sampled its CPU clock. Each trial sent 240 commands.

| Trial | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Commands that met silence | 9 | 3 | 4 | 60 | 3 | 0 | 0 |
| The first that reached the other server was sent at, s | 0.08 | 0.02 | 0.02 | 0.05 | 0 | 0 | 0 |
| The longest of the first 14 stops, s | 0.30 | 0.29 | 0.49 | 0.30 | 0.25 | 0.58 | 0.39 |

**Our guess about the limiter was wrong**: no stop came near 3 s. The port also closed in time in every trial, since a command from the first tenth of a second was sent on within its 3 s.
The silent ones were therefore not in the kernel's queue, which the close resets. We infer that a worker had accepted them, and did not get the CPU to hang up. The process has 2 ms in each tenth of a second, which the watching thread's tries share.

The watching thread could shut those connections itself. It would need their descriptors while the workers close and reuse them, and [such a race](a-late-thread-halts-a-starting-server.md) has just halted servers. It was not built, and known issue 1 has the case.
