# Commands first at a start

[The last attempt](a-start-with-less-to-do.md) left a crowded start at about 1.5 CPU-seconds, against an aim of one. `bench/start.py` had never been run to its end. It had a bug: it deleted the remembered certificates with the snapshots, so every start paid for a check that a real one skips.

All figures are CPU-seconds until a good shell was permitted and a revoked one denied, with 45,000 devices and a million marks. **The same start took 0.75 to 1.2 on one day**, with the load on the other half of each core. Compare only within a table.

## Where it went

A profile of four starts, about 2.0 s each on a busy machine, in ms:

| What | CPU | Done about it |
|---|--:|---|
| The quick compiler, for 2,800 methods | 700 | A third were `java.lang.invoke` and the class-file writer, and others were compiled only because the rehearsal had used them |
| The warm-up's two rounds | 150 | Deleted for crowds. The first requests do the same work |
| Loading BoringSSL, and the JDK's TLS that Netty asks for its ciphers | 150 | |
| The JVM before `main` | 130 | |
| Linking method handles and foreign functions | 150 | |
| Setting up logging | 95 | |
| Making 80 codec classes | 90 | A record type uses reflection for its first 64 uses |
| The data: a checksum, and listing pages | 10 | |
| *After the first answers:* the live audit file and the rest of the snapshot | 280 | In a crowd they wait until no start waits for a turn |

A start also passes its turn on as soon as its device ports are open.

## Flags

Five starts each, in turn, on a busy machine. The median and the range.

| | CPU-seconds |
|---|---|
| None | 1.85 (1.66 to 1.93) |
| **`-XX:-AOTReplayTraining`** | 1.62 (1.57 to 1.66) |
| **That, and the locale en-US** | 1.56 (1.46 to 1.65) |
| Both, and Netty's libraries unpacked beforehand | 1.54 (1.38 to 1.67) |
| Both, and compiling after five times as many calls | 1.55 (1.47 to 1.62) |
| Both, and less inlining | 1.46 (1.43 to 1.91) |
| Both, with no verifier, huge pages or customized handles | 1.62 (1.56 to 2.10) |

The first was rejected twice before, because what it saves is spent under the first load. That is still so, but a storm's clock stops at the open port.
The locale's gain is within the noise, and a later profile shows that the JDK still parses its list of locales for the log's dates.
The codecs and the warm-up were not timed apart.

## The result

Three starts each, side by side on a machine that withheld under 0.1% of its CPU, while a third lab took marks on its other cores.

| | 4906e8b1 | With all of this, and patches |
|---|---|---|
| A crowd's flags, with snapshots | 1.26 (1.24 to 1.30) | 1.21 (1.17 to 1.25) |
| The same three seconds later | 2.03 | 1.59 |
| A crowd's flags, with none | 2.03 (1.79 to 2.06) | 1.67 (1.54 to 1.68) |
| The same three seconds later | 2.89 | 2.15 |
| A lone server's, with snapshots | 3.00 (2.70 to 3.01) | 2.89 (2.76 to 3.17) |
| A lone server's, with none | 3.23 (3.12 to 3.36) | 3.11 (2.88 to 3.21) |

**The aim is missed, and the first row's gain is far smaller than the profile promised.** Between the two commits, audit records got signed checkpoints. The first is signed at the start, which builds the very table for P-256 that remembering certificates had avoided: 0.1 s on its own thread, and its share of the compiler. Before that came, four starts took 0.75 (0.72 to 0.82), but in a lull and with no older build beside them.

The run at ten times the data did not end in its seven minutes, since a million marks take about a minute to save. So the aim of at most a fifth more is not shown.

## What stands in the way

| | Of about 1.2 s | What it would take |
|---|--:|---|
| The first signature | 0.15 | A native ECDSA. Netty's binding has none, and libsodium has no P-256. Bouncy Castle's would put the link's key through other arithmetic for a tenth of a start |
| Code that runs once, and compiling it | 0.9 | A cache of machine code and initialized state, which JDK 25 lacks |
| With no snapshots: 22 MB through TLS, collecting them, and a first check of a certificate | 0.45 more | |

A lone server spends 1.7 s more on purpose, on compiling its request path and reading busy lines before it opens. It may get a whole region's commands at once, and we had no run to show that it could take them cold.

## One record's change

At 450,000 devices and 70,000 people, twenty changes of four kinds through the API took 82 to 142 ms, and 46 to 111 at a tenth of that. That is one run on four busy CPUs, with no round trip between regions, so the aim of 0.2 s is met with no further change. Through `latchkey apply` it took 0.95 s, most of it the command's own start.
A server's first change still [builds its counts](one-change-and-what-it-touches.md), which this run did not time.
