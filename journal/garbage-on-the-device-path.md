# Garbage on the device path

## The problem

At the peak, 0.2.0's collector stopped a server for 5 ms three times a second. That is over 1% of the time, so it set a command's p99.
An allocation profile at the peak's mix (8867507) gave 2,830 bytes for each device request to the TACACS+ threads.

## What changed

Bytes for each request at the peak's mix, by the place that allocated them. Before is 8867507 at 800 logins a second, and after is
15e9318 at 500, on another machine. These are sampled, so small figures are rough.

| Change | Before | After |
|---|---|---|
| Sockets are read into space that each thread keeps | 170 | 0 |
| A packet borrows its body, and is opened in the thread's own buffer | 335 | 29 |
| Fields that repeat become a string once, in a table of 512 for each thread | 518 | 196 |
| A command is joined in a buffer that is kept, and a command's record is not searched for times | 376 | 108 |
| The two usual replies skip the general writer | 175 | 71 |
| A record's check for overload uses no stream | 63 | 0 |
| **All of the TACACS+ threads** | **2,830** | **1,460** |
| The same, for commands alone on held connections | 1,790 | 600 |

A cached line is now renewed in place and keeps its rights, so a busy line makes no new long-lived object. Masking scans a record without
copying it. The effect of these two was not measured by itself, and neither was the change in a command's p99.

## What it did not gain

CPU time hardly moved. `bench/authorize.py` with the server on two CPUs of a noisy 8-CPU VM and a generator that never sleeps, in nine
alternating rounds of a second: the median, then the worst and the best, in thousands a second.

| | 256 held | One for each request |
|---|---|---|
| 8867507 | 121 (76, 180) | 54 (38, 71) |
| 15e9318 | 126 (56, 166) | 57 (32, 65) |
| The limit | 184 (157, 228) | 58 (32, 72) |

The difference is inside the noise. Held connections are at 68% of the limit there, against a target of 85%. Two thirds of a saturated
thread is sending and receiving, 10% is MD5, and 8% is the look-ups of the line and the ruling. Allocation was never much of it.
Hashing several requests' pads side by side is still the only large step left, and was not built.

## Fewer threads

At the peak a quarter of the TACACS+ threads' time is spent going to sleep and waking up. So we tried one thread in place of three, at 400 logins a
second, to see whether gathering connections on few threads would be worth building.

| Threads | Their cores | Wake-ups a second | Cached command, p50 in ms |
|---|---|---|---|
| 3 | 0.85, 0.90 | 6,700, 7,800 | 0.44, 0.37 |
| 1 | 0.71, 0.74 | 1,500, 1,600 | 1.38, 1.23 |

It saves a sixth of their CPU and triples the wait, so it was not built. Held connections would also have to move back when the load rose.
