# What one of many servers costs

## The problem

The restart storm of 300 servers had never passed. At a7b024c6 an idle server took 16 CPU ms a second and a lightly loaded one about 80, with its members' share, so the machine was full before any fault.
`bench/crowd.py` now measures this. All its figures here are from 16 servers on four CPUs of a busy virtual machine, with 45,000 devices and a million marks, in single windows of 8 s.
Its load has one login a second for each server, with about 20 commands and 16 records, and the drill's probes add 20 more commands. [Starts](starts-take-turns.md) have their own entry.

| CPU ms and wake-ups a second | a7b024c6 | 9a39dd87 |
|---|---|---|
| An idle server | 16.8, 98 | 7.5, 26 |
| Its members | 4.1 | 2.0 |
| A loaded server | 81, 293 | 62, 263 |
| Its members | 41 | 40 |
| MB | 179 | 151 |

The loaded rows are weak evidence. The first run had tests beside it and more uneven devices, and a build between the two gave 86 in one run and about 60 on some servers of others. Every target was missed.

Two runs at a4a1ca0e, which has the new login names, gave 52 and 56 for a loaded server, 30 and 39 for its members, and 171 and 167 MB. An idle server showed 43 and 21.
In the second run, 12 of those were the thread that rewrites snapshots, and the loop and the audit threads were as before. The first run did not list its threads. So a window of 8 s is too short for the idle figure.

## What a wake-up costs

I expected system calls and syncs to be the cost, and planned a shorter path for records. A profile said otherwise: the kernel had about a tenth of a loaded server's time, and `fdatasync` 1%.
The rest was spread flat over Java code. A device's request costs 45 µs on a busy server and about 300 here, and a poll of the witness about 1 ms.
I take the cause to be cold caches: each server has its own copy of all compiled code, and others run between its requests. I did not confirm that with hardware counters.
So the cost goes with the number of separate events, and the lever is to have fewer. One loop for devices and links would run the same cold code, so I did not build it.

Flags were compared inside one run, two servers each, by µs for each wake-up. Differences under a tenth are noise.

| Flags | Device thread | Audit loop | Main loop | Else | Kept |
|---|---|---|---|---|---|
| None, in two runs | 279, 303 | 300, 320 | 446, 463 | | |
| Transparent huge pages | 241 | 251 | 386 | | Yes |
| Reflection without method handles | 278 | 290 | 414 | A start is 0.09 CPU-s cheaper | Yes |
| The cache at its own address | 299 | 306 | 444 | 20 MB less. The address is no longer random | Yes |
| Those three together | 257 | 261 | 391 | | |
| The optimizing compiler | 287 | 310 | 460 | 10 ms a second more to compile | No |
| Compile after a fifth as many calls | 308 | 287 | 396 | 11 MB and 2 ms a second more | No |
| More inlining, and method handles not customized | 282 | 298 | 463 | 14 MB more | No |
| Method handles not customized | 299 | 297 | 448 | | No |
| Netty without leak detection or recycling | 273 | 284 | 436 | | No |
| No replay of the rehearsal's compilations | 332 | 353 | 455 | A start is 0.14 CPU-s cheaper, but 4 ms a second more is compiled under load | No |
| Only the interpreter | 1,256 | 914 | 1,203 | | No |

## An idle server

These changes were measured together, but each falls on its own threads. Cells are CPU ms and wake-ups a second.

| Change | Threads | Before | After |
|---|---|---|---|
| Deadlines in `GroupClient`, `Depositor`, `Wellness` and `KeyPoll`. A renewal says when a note or a question about deposits is needed | The main loop | 8.9, 50 | 5.1, 12 |
| Audit holdings are compared every 1.5 s when there is nothing to tell | Watching and reading | 3.7, 7.7 | 1.7, 4.4 |
| The audit folder is looked at every 2 s | Tidying and writing | 1.3, 5.2 | 0.4, 1.5 |
| An API thread with no connection does not tick | The API | 1.2, 21 | 0.14, 1 |

What is left is mostly four polls a second. Holding a poll for two rounds would halve that, but would take 250 ms from the lease that must outlast an election, so I left it.
With a connection open, the API thread still ticks. The kernel's time of the last data cannot stand in there: a client that gives up sends a TLS alert, which makes its old request look new.

## Records

**The journal.** A member writes each piece to its segment, and syncs one journal for all of them. With 16 servers it gained nothing (5.6 ms a second for each server before, 6.5 after), since batches seldom meet.
With 300, at half that rate, the same threads took 1.1 ms for each. I have no figure for 300 without it. Segments could have been made later from the journal, but then searches and repairs would have had to read both.
Keeping the file of `.taken` notes open broke a test of a killed member for a gain of under 1%, and was dropped.

**Spacing.** While batches queue, a small one waits up to 200 ms for more. It was not measured by itself. In the storm, accounting's median was 23 ms and its p99 416.
A fixed wait would save more, but would slow a device that waits for each record, even on an empty machine.

**A calm server compares once a second**, not twice: 4 to 5 ms a second became 2 to 3.

**Spreading over the followers** is only for crowded servers, because with few servers it would put audit syncs on every disk that a commit can use. Its gain was not measured.

## The storm

Thirty-eight servers on four CPUs proved a poor model of 300 on 32. The other regions and the load cost nearly the same at any size, and took half of the four CPUs, so the witness was starved and changed leaders twice.
The run still showed faults, which were fixed before the real one, and not measured singly:

- Every JVM booted with a whole share of the CPUs, until its `main` gave that up. The launcher now does so first.
- Every server decoded all 45,000 devices to learn whether any takes disconnects, at about 0.15 CPU-s. Now only the first twelve do.
- In a cut, every new server dialled the other regions to compare keys.

The real storm then ran once, with seed 902806, just after 3ef0ae34. **It failed, but denied no good command.**

| | |
|---|---|
| Wrong denials, and wrong permits or silences | 0 of 1,343,062, and 0 of 255,341 |
| The witness's leader | Kept throughout |
| Before the faults | 44 CPU ms a second for a server, 2 cores for its three members, 5 CPUs idle |
| P12 | One login took 2.05 s, on a server that was 17 s old |
| Unexplained | 51 sign-ins of the set-up were refused as overloaded. The example was in a region of two servers, while ten CPUs were idle |
| P13 | Not judged: I stopped the search after 140 s |
| The last answer | 100 s after the first storm. Some servers had not opened when the second came, 50 s after it |
| Memory of all servers, at most | 94 GB. A heap grows to its limit before it is first collected in full |

After that run, an open server's least share was doubled, and a crowded server may hash passwords on four threads. **Neither has been run at this size.** The first will make starts slower still.

`lost-machines.json` with 15 servers on four CPUs, which it fills, failed with seed 6332 both before and after. Release 0.4.0 denied 705 good commands, and 9a39dd87 denied 2. Neither lost an audit record through two destroyed servers and a destroyed leader.

## The search

The storm left about 3,000 small files on each member, since a server starts a segment whenever it turns to another member. Each search for a device opened them all.
A member now remembers the keys of small archives and of pages that have no index, and sizes its buffers by the frame. On one member's files from that run, the fourth ten searches took 17 ms each, against 216 before, and found as many records.

The drill also reads every record of its set-up, which is two for each of a million marks, in pages of 10,000 through one crowded server. Masking them without a regular expression should help, and was not timed. That part alone took over 40 s, so the search will still take more than a minute.

## A thousand idle servers

`IdleCrowdBenchmark` runs servers with no ports in one JVM, each with its own certificate, connections, lease and audit folder. Two of these held 500 each, on three CPUs with the rest of a lab of 42 devices.
**All three members of the witness shared one CPU, and used 0.65 of it**: 0.33 for the leader. No server lacked a lease in the 20 s that were measured. So I did not encode renewals once, or move polls off the loop.

Three earlier tries gave no figure. In the first the lab's relay between regions died, and in the second the benchmark ran out of its 20,000 descriptors: every server connects to every store member of every region.
In the third, 25 servers joined each second, not 10. Many then went without a lease, and the region was called cut. The directory shared its CPUs with their handshakes, which I take for the cause but did not prove.
