# Where a record's wait goes

## The problem

At the peak a record's p50 was 3.4 to 6 ms, against 1.4 for a prototype, while the log by itself gave 1.5. [Earlier work](audit-writing.md) had tried switches without knowing which hop was long.

## The split

Commit 3695118b notes each hop of each batch. These are six runs of `bench/peak.py --warmup 10 --seconds 12` on 32 EPYC CPUs, where the server and three members share one virtual disk with one queue. Cells are the p50 and the p99 in ms.
"Journal" is a stand-in with no recovery: the server syncs an eighth of the bytes over zeros, and never `audit.jsonl`. "Direct" writes that and the member's journal past the page cache.

| | As it was | Writers not lowered | And a journal | And direct | The same again | In memory |
|---|---|---|---|---|---|---|
| CPUs withheld | 0.78 | 1.09 | 0.16 | **0.04** | 0.13 | 3.5 |
| Numbering the lines | 0.06, 2.4 | 0.06, 2.4 | 0.05, 1.4 | 0.04, 1.2 | 0.04, 1.0 | 0.06, 3.4 |
| From the start until the send | 0.53, 3.7 | 0.50, 4.1 | 0.31, 2.8 | 0.28, 2.3 | 0.27, 2.2 | 0.54, 6.3 |
| The server's disk | 1.39, 6.1 | 1.49, 5.5 | 0.84, 3.7 | 0.78, 3.3 | 0.78, 3.2 | 0.36, 5.0 |
| – its sync | 0.92, 4.7 | 1.02, 4.6 | 0.51, 2.4 | 0.46, 1.9 | 0.48, 2.3 | 0 |
| The member, there and back | 1.80, 7.7 | 1.79, 8.9 | 1.21, 5.4 | 1.09, 5.2 | 1.11, 5.4 | 1.46, 10 |
| – inside the member | 1.08, 6.0 | 1.04, 6.2 | 0.72, 4.1 | 0.66, 4.1 | 0.66, 4.2 | 0.31, 3.6 |
| – its sync | 0.71, 5.1 | 0.69, 4.8 | 0.49, 3.6 | 0.44, 3.6 | 0.45, 3.6 | 0.03, 0.4 |
| **The whole batch** | 2.5, 10 | 2.5, 12 | 1.6, 6.6 | 1.4, 5.8 | 1.4, 6.0 | 2.1, 13 |
| Until the device thread has it | 0.11, 13 | 0.11, 13 | 0.07, 7.8 | 0.06, 4.0 | 0.07, 8.0 | 0.27, 13 |
| A cached command | 1.0, 926 | 0.74, 471 | 0.44, 49 | 0.37, 15 | 0.41, 65 | 1.9, 206 |
| **A record** | 9.4, 958 | 8.0, 477 | 4.5, 100 | 3.8, 38 | 4.2, 121 | 12, 271 |

The first run had late answers. The host's theft decides more than any switch does, so only hops within one run can be compared.

- **The two syncs already overlap, and the member's path is the longer.** Its sync is only two fifths of that. The rest is compression, TLS, and four threads that wake each other in turn.
- A record waits for the batch before its own and then for its own, so each ms of a batch costs it nearly two.
- **The p99 is not the log's.** A batch's p99 is 6 ms in runs where a record's is 38 to 121, and a cached command's, which touches no disk, is 15 to 65. The slowest batches are mostly those in which the server's sync seems to take 13 to 20 ms while the member's takes under 10, which is what a collection in the server looks like.
- The disk was busy for 50 to 60% of the time, with 2,000 to 2,900 flushes a second. Under half of those are the log's.

## What was changed

- **A member syncs on the thread that reads.** New records have a lane of their own from level 7, whose loop may block, so a hung disk still leaves the member answering polls and searches. That removes two of the four wake-ups. With a crowd of servers, what arrives during a sync or the pause after it wakes nobody.
- The last batch is hashed after the next is sent. A comment said that it was, but the send was a later task of the same loop.
- **The writing threads ran at nice 10.** The tidier, which is lowered, happened to start them, and a thread inherits that. It changes nothing on a machine with idle CPUs, as the table shows.
- An encoded message no longer doubles its array for the few bytes that follow a large value, which was a twelfth of the log's garbage.

## Each change by itself

Commit 00604a17 rotates five switches every 0.4 s under one load, which the host's noise cannot favour. This is the log alone at 60,000 records a second, on four CPUs of a busy machine. Cells are a batch's p50 in µs, in two runs.

| | Batch | Member | Server's disk |
|---|---|---|---|
| As it was | 767, 848 | 635, 692 | 641, 657 |
| Hashing after the send | 786, 864 | 641, 690 | 644, 675 |
| **And the member's own lane** | **722, 758** | 551, 574 | 638, 653 |
| That, and two batches at once | 744, 751 | 558, 582 | 640, 642 |
| That, and a journal on the server | 693, 688 | 563, 562 | 417, 427 |

I expected the hashing to be worth 0.1 ms, and it is worth nothing that can be seen.
The journal takes 4 to 9% off a batch. It would need recovery after a loss of power, in the server and in each tool that reads a dead server's disk, so it was not built.

## The peak afterwards, and what stands in the way

`bench/audit_peak.py` of dbf622ee, whose product is that of fda67bc1, in turn with 0.6.0 on 32 EPYC CPUs. **The host was noisy, and every run failed**, with mints refused as `overloaded` and late commands. In the second column the host withheld little while we measured, but 128 CPU-seconds in the whole call.

| | 0.6.0 | fda67bc1 | 0.6.0 | fda67bc1, for 90 s | The limit |
|---|--:|--:|--:|--:|--:|
| CPUs withheld | 1.9 | 0.18 | 2.9 | 4.2 | 0.4 |
| Refused or wrong; late, in thousands | 129; 939 | 38; 330 | 94; 801 | 206; 187 | 0; 0 |
| Device threads, µs for a request of any kind | 76 | 41 | 76 | 41 | 28.6 |
| The server's loop, disk and index, µs a record | 6.5 | 7.9 | 6.1 | 6.5 | |
| The members' threads | 4.5 | 4.4 | 3.8 | 3.4 | |
| Packing, for three copies | | 12.7 | | 12.2 | |
| **A record's CPU, over the limit's** | 3.0 | **2.3** | 3.0 | **2.2** | 1 |
| The same without packing | | 1.9 | | 1.8 | |
| A cached command's p50 and p99, ms | 3,480; 4,838 | 0.55; 557 | 3,410; 5,331 | 3.7; 2,412 | 0.16; 6.4 |
| A record's | 3,503; 4,872 | 4.8; 587 | 3,436; 5,358 | 22; 2,486 | 0.16; 6.3 |

A record takes more of a device thread than the average request does, so those ratios are a little low. 0.6.0 was overloaded, which flatters our waits beyond use. Its one fair run on [another day](the-peak-after-the-redesigns.md) had a p50 of 5.3 ms, so I count both waits as missed.

**The CPU's aim of 1.6 is missed.** It allows 46 µs, and the device threads alone take 41. The other 5 would not pay for a batch's two syncs, two sends and wake-ups, which take 10 to 12 µs a record. Halving those needs batches twice as large, which the aim for the wait forbids. And the aim of 20 bytes costs 12 µs more.

**The p50's aim is about 2.4 ms.** A request's own path is 0.4, and a record waits nearly two batches, so a batch would have to take about 1 ms. On this disk one sync is 0.45 of that, and a batch took 1.4 even with a journal on the server. The lane took a tenth off a batch in the log alone, and I could not see it through the noise here.

**The p99 follows a cached command's**, within a tenth in these runs, so it can fall only with the device threads' queues and the server's collections.
