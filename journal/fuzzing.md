# Fuzzing past the digests

**Problem.** Every parser here stands behind MD5, an HMAC or a seal. A fuzzer that feeds raw bytes
tests only that the digest fails.

**Choice.** Each target takes its input in clear and applies the true key, as a peer with a bug
would. Jazzer runs as a child process of an ordinary test, so the quick run in the suite is guided by
coverage too. Replaying a stored corpus would be quicker, but would find nothing in new code.

## The first long run

60 s a target, seed 90211, on two cores that other work shared.

| Target | Inputs | Found |
|---|---|---|
| TACACS+ stream | 511,101 | |
| PROXY header | 1,676,858 | |
| RADIUS datagram | 9,008,176 | |
| Link frames | 1,143,670 | |
| Messages | 4,862,132 | |
| Snapshots | over 32,768 | An image with an empty bucket of marks threw an index error, which would have stopped a server's start |

Only a writer with the key could make that image. It is now malformed, so the snapshot is skipped.

A second run, 75 s a target with seed 4417, found nothing in 27 million inputs. Only 44,781 of them
were snapshots, which cost over a millisecond each, so that target is the least searched.

**What it missed.** A TACACS+ packet numbered 255 got a reply numbered 0. The target asked only that
replies be even, and reading RFC 8907 §4.1 found it. The target now asks for more.

## The memory limit measured the wrong process

On a machine with 10 CPUs five targets failed with libFuzzer's "out-of-memory", all at 1,696 MB. libFuzzer reads
its peak from `getrusage`, and Linux carries that figure across `exec` from the process that launched it. With one
test JVM for the whole suite, that was the suite's own peak. Starting the test JVM with `-Xms1700m -XX:+AlwaysPreTouch`
reproduced it: every target reported over 1,820 MB against a limit of 1,519 MB.

Raising the limit would have hidden a real leak. Jazzer is now started by a shell that forks, so it inherits the shell's
peak. Under the same flags the targets report 618 to 664 MB, and the limit is unchanged.
