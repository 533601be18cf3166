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
