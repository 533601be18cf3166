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
  would not count from the connect. It was not measured, nor were a shared listening socket and io_uring.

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

## Wrong guesses

- That capping the young generation would cap the memory. G1 still committed 2.9 GB around 90 MB of
  old objects, because far from its maximum it grows whenever collection takes 1% of the time.
- That more generator threads are safer. On loopback the server pays for waking them: 8 threads
  instead of 20 gave 12 to 19% more, and a generator that never sleeps 2 to 30% more again.
- That 256 held connections were 1.9x tac_plus-ng. It was using three cores, since its dispatcher still
  counted connections from the run with time-outs. Restarted, it made the ratio 1.3x.

## What is left

Held connections miss their targets by the 3.4 µs that a request costs above the limit. Next would be
io_uring, to batch the two system calls of each request, and syncing the audit log less often while no device
waits for it. The second would help only a load with no accounting, which no carrier has.
