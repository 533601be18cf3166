# The TACACS+ listener

## Problem

Most devices open a TCP connection for each request. With a Netty channel for each, a request cost
94 µs, more than tac_plus-ng's 80 and three times a do-nothing C server's 30. And 15,000 connections
opened at once gave 45,000 time-outs.

## Options

`bench/authorize.py` on a quiet 32-CPU VM, the server on four, in thousands a second: every run, in
alternating pairs. The generator had 20 threads here, so held rates are lower than in the manual.

| Listener | Commit | One for each request | 15,000 held | 256 held |
|---|---|---|---|---|
| A Netty channel each | 6d6053a | 17, 31, 30 | 91, 165, 187, with 45,000 to 48,000 time-outs | 117, 167, 178 |
| System calls through FFM | f7d7c21 | 89, 99, 96 | 178, 206, 213 | 202, 232, 228 |
| Plain NIO | fa053bd | 40, 65, 62 | 144, 169, 163 | 177, 194, 200 |
| FFM again, paired with NIO | f7d7c21 | 80, 102, 79 | 184, 182, 172 | 207, 216, 193 |
| The limit, in C | | 119, 123, 110 | 259, 280, 249 | 261, 285, 254 |

f7d7c21 also has the first trimming of the request path; the listener alone is 74eb6cf.

NIO has the same design as the winner, and most of its gain: a listening socket for each thread, a read
straight after the accept, no timers. But it cannot accept a socket that is non-blocking from the
start, or put the reply and the FIN in one packet.

## Choice

FFM. A request on its own connection costs `accept4`, `recv`, `send`, `shutdown` and `close`, and
joins no epoll set if its bytes have already come, not even while a record waits for the disk. Everything goes
through one handle to `syscall(2)`, so a start links one function. The drill's devices share the package.
The price is that the server needs Linux on x86-64 or 64-bit Arm, and Arm has not been run.

- **One listening socket for each thread.** `somaxconn` caps a queue at 4,096, and four of them hold
  15,000 connections. Netty had one, and NIO with four had no time-out either. But `SO_REUSEPORT` lets a second
  server share the port by mistake, so the first socket binds before it sets the option.
- **`shutdown` before `close`.** The first version sent with `MSG_MORE` and closed. A test showed
  that one stray unread byte makes the close drop the reply, and on silence a device may run the command.
- **No `TCP_DEFER_ACCEPT`.** A silent stranger would not be closed at once, and the 10 s for a first packet
  would not count from the connect. It was not measured, nor was a shared listening socket.

## The rest of the path

| Change | Commit | Result |
|---|---|---|
| Decide 32 requests, then send 32 replies, to keep the CPU's caches warm | 579433e, undone in 191a558 | See below |
| Find a device once for each version of the inventory | aa34ce9 | 6% of the profile before it |
| Heap at most 4 GB, young generation 256 MB, `GCTimeRatio=3` | f958d08 | 355 to 534 MB, from 962 to 1,149; one run in three had twice the p99 |
| The same with the default ratio | 9721b6a | 611 MB in one run. Kept |

The first three were timed together against 6d4e0a4: 254, 222 and 257 thousand a second on 256 held
connections, against 217, 246 and 277. That is no gain, so the runs went. The device cache stays on the
profile's word alone. G1 took under 1% of the CPU, so no other collector was tried.

## The second pass

Held connections stood at 1.6 and 1.3 times tac_plus-ng, against targets of 2 and 1.5. A profile gave
63% to system calls for sockets, 7% to MD5, 7% to the audit of denials and 9% to look-ups.

The machine's speed drifted by a third within a minute, which is more than any one change. So each
variant was a server of one lab, all pinned to the same four CPUs, and they took the load in turn for about a
second each. Figures are thousands a second: the mean, then the worst and the best.

| Five rounds; each row includes those above | Commit | 256 held | 15,000 held |
|---|---|---|---|
| Before | | 230 (182, 278) | 177 (164, 201) |
| Read 32 sockets, decide for all, write to all | e6eac91 | 234 (192, 281) | 183 (172, 191) |
| A denial waits up to 20 ms for its sync | 635983e | 247 (212, 281) | 197 (189, 211) |
| A connection keeps its device; a command is joined in one buffer | cf59de8, 9e1e787 | 251 (207, 302) | 186 (171, 200) |
| `-XX:+UseTransparentHugePages` | not kept | 264 (220, 306) | 194 (178, 202) |
| The limit | | 338 (274, 395) | 271 (263, 277) |

| Ten rounds, or three for the last column | Commit | 256 held | 15,000 held | One for each request |
|---|---|---|---|---|
| Before | | 214 (185, 247) | 185 (150, 220) | 86 (81, 94) |
| The changes above, and less garbage | 9811b36 | 243 (219, 280) | 216 (168, 241) | 102 (97, 106) |
| That, with huge pages | not kept | 248 (208, 296) | 207 (174, 228) | 106 (105, 108) |
| That, with a batch's sends in one io_uring call | a55e92f | 261 (226, 329) | 234 (177, 269) | 100 (96, 104) |
| The limit | | 314 (239, 367) | 286 (259, 320) | 130 (128, 131) |

The commits are those changes as they landed, on top of other work. Together they gained 22%, 26%
and 16%. No single step is outside the range of the one before, so each stays on its mean and on the profile's
word: the audit fell from 7% to 2%, and finding the device from 2% to nothing. Huge pages showed no
gain the second time. The sync helps only a load with little accounting, since a record
that a device waits for still syncs at once. Its price is that a crash can lose 20 ms of denials.

### Which use of io_uring

A throwaway C server, with 1.5 µs of spinning for each request, tried the designs before any was
written in Java. These are medians of six runs.

| | 256 held | 15,000 held |
|---|---|---|
| epoll, `recv`, `send` | 347 | 338 |
| The same, with the sends after the whole pass | 345 | 336 |
| Sends in one ring call | 368 | 345 |
| Reads in one ring call too | 346 | 352 |
| No epoll: multishot reads into provided buffers | 365 | 325 |

The cost is in TCP and in waking the peer, not in entering the kernel, so the boldest design was no better than
the smallest. The smallest also needs no second listener: `Ring` is a short cut in front of the
ordinary `send`, and whatever it leaves, for any reason, goes the old way. A connection's last reply does too, to share
its packet with the FIN.

## Against the baseline

The tag `baseline` (6d4e0a4) and ca3ef17, in three alternating runs each on a 32-CPU VM that ran nothing
else. They differ in much more than the listener. Each figure is a run's mean over its last two rounds, in thousands a second.

| | One for each request | 15,000 held | 256 held |
|---|---|---|---|
| `baseline` | 78, 88, 103 | 189, 194, 224 | 191, 232, 235 |
| ca3ef17 | 99, 107, 111 | 276, 291, 296 | 249, 293, 303 |

Each run went on to the whole peak in one region, for 70 s of which 40 were warm-up, with `--wan-rtt 80ms`.
All six passed, with no time-out. "Withheld" is how long the VM's CPUs waited for their host's. Waits are p50, p99 and p99.9 in ms.

| | Seed | Withheld s | Authorize | Mint | Redeem | Load's lateness, p99 | CPU-s: servers, stores | PSS GB: servers, stores |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 31542 | 143 | 12, 264, 483 | 17, 272, 504 | 17, 83, 117 | 393 | 549, 205 | 6.0, 4.8 |
| | 7472 | 116 | 2.9, 101, 247 | 8.8, 96, 251 | 9.2, 75, 137 | 207 | 528, 200 | 9.8, 4.3 |
| | 18576 | 50 | 1.6, 40, 74 | 6.5, 44, 79 | 6.6, 39, 60 | 53 | 541, 198 | 9.9, 4.5 |
| ca3ef17 | 25881 | 12 | 0.8, 17, 30 | 5.2, 26, 40 | 5.0, 22, 42 | 15 | 548, 193 | 3.0, 4.5 |
| | 18568 | 7 | 0.7, 13, 26 | 4.7, 22, 33 | 4.5, 17, 36 | 8 | 540, 188 | 3.0, 4.0 |
| | 25376 | 42 | 1.5, 33, 69 | 6.2, 38, 77 | 6.1, 29, 50 | 41 | 536, 195 | 3.2, 4.3 |

The waits follow the withheld time, and the baseline had more of it. In the one fair pair the p99 to authorize
is 33 ms against 40. The servers' memory fell to a third or a half, but their CPU time at the peak did not fall. That
is probably because a thread that is not saturated finds few sockets to batch, and the peak's accounting keeps the syncs coming.

## Wrong guesses

- That capping the young generation would cap the memory. G1 still committed 2.9 GB around 90 MB of
  old objects, because far from its maximum it grows whenever collection takes 1% of the time.
- That more generator threads are safer. On loopback the server pays for waking them: 8 threads
  instead of 20 gave 12 to 19% more, and a generator that never sleeps 2 to 30% more again.
- That 256 held connections were 1.9x tac_plus-ng. It was using three cores, since its dispatcher still
  counted connections from the run with time-outs. Restarted, it made the ratio 1.3x.
- That futures and their time-outs made the cached path slow. They were under 1% of the profile.
- That MD5 could be cut by sharing the pad's prefix. The prefix is shorter than one block, and four fifths of
  the cost is the JDK's intrinsic, waiting on its own last step.
- That the batch had made the server four times slower. The lab had told every server but the first that it had one CPU.

## What is left

A held request costs 1.8 µs above the limit, and half of that is MD5. Only hashing several requests'
pads side by side would cut it. That needs our own MD5 and a codec that works on batches, and was not tried.
