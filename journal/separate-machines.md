# The storms on separate machines

These runs are of 0.1.0, except for [the last section](#restarts-and-a-power-loss-at-the-peak). No run of 0.1.0 had a wrong permit, a reused token or code, or a lost mark. Together they found three faults in the
product (A to C). **None of the four storms has a clean pass at full scale with all of its
faults**: each table row says why, and the machines ran out before the repeats.

## Set-up

Three sites, with round trips of 40, 80 and 150 ms. Each member and each server had a machine of 2 to 8 cores, and
nine or more made the load, about 2 ms away. A power cut drops unsynced writes and closes no connection.

The machines limit what can be shown. Their processors differ by 1.7 times, and their clocks by up to 180 ms. Each
sends its traffic through a tunnel with one thread, which fills at 15,000 to 20,000 exchanges a second when each has its
own connection, and then drops packets.

## At full scale

| Workload, seed, commit | Faults beyond the workload's | Slowest denial: connected, healed | Verdict |
|---|---|---|---|
| `member-faults`, 629647, 05bc0a2 | A replaced machine, which rejoined under load. The cuts came 50 s late | 0.72 s, 0.59 s | Failed: A |
| `member-faults`, 265826, 6dc4900 | A store member down for 3 min. Its replacement stalled our schedule, so **no cut happened** | 0.71 s | Passed |
| `heal-flood`, 231305, 992a071 | The partition lasted 135 s, and the whole cut region lost power inside it | 0.63 s, 1.8 s | Failed on one time-out: D |
| `restart-storm`, 213898, 992a071 | None | 0.62 s, 1.8 s | Failed before its first fault: B. Both storms were clean |
| `retransmit-storm`, 205387, cc600fa | Power cuts of a server's machine and of a whole region; 190 s long | 3.3 s, through a full tunnel | Failed on five time-outs: D |

Each judged 12 to 15 million answers that had to be permits, and none was a denial.

## Earlier, at half scale

| Workload, seed, commit | Faults | Verdict |
|---|---|---|
| `heal-flood`, 550871, 1bcfab8 | As above | Failed: E |
| `restart-storm`, 918254, eff814b | A million marks | Failed: C |
| `member-faults`, 330917, eff814b | A directory member's power cut during another region's partition; a replaced machine | Passed |
| `retransmit-storm`, 771203, eff814b | As above | Failed: E, and a `config.yaml` that we had not synced, which the power cut emptied |

In the last, the member's two peers had lost their promise records with the power, so they waited for it, as they must.
They logged nothing about why, and now do.

## A: a paused leader never came back

The directory's leader was paused for 6 s. It woke, stepped down, and never followed or voted again, so the next single
fault took the majority. Its Raft thread was waiting for a retry that was queued on that same thread. Fixed in 3f87f7c.

## B: a million marks took a region's lease

Nine writers saved a million marks in about 20 s. The farthest region had no lease until 20 s after the last, and 15,040
mints got no answer. No log said anything. From the code we inferred that its witness was fetching the feed from
whichever member had offered first, one page for each round trip of the WAN. Since ce425f3 it prefers its own region's
member, and logs when it is behind. Two later runs wrote a million marks with no such gap, though more slowly.

## C: the first server to reopen is swamped

115 of 6.1 million good commands were denied just after a storm. [That is fixed](a-cold-server-under-a-stampede.md): at twice
the traffic the same two storms denied none, and all six servers answered within 2.7 s.

## D: full tunnels

After `heal-flood`'s power cut, every delayed session resumed at once. Three of the nine load machines then timed out
against the two untouched regions as well, and the others did not, so we blame their tunnels.

In `retransmit-storm` all of a region's devices failed over to the first server that came back, and stayed. Its tunnel ran
at a full core, and a bare TCP round trip took up to 0.9 s, while the server had cores to spare. The staying is real,
though: after a whole region restarts, one server must be able to carry all of it, unless a balancer spreads the devices.

## E: resets that the checker could not explain

After a power cut, 740 requests in one run got a reset, up to 85 s after their server was back. We guessed that these were
kept connections which nobody had closed. The load now marks a break on a device's kept connection, and a `power_loss` in the
fault log excuses the first for each device and server (89a27f4). The same drill at twice the scale then left no reset
unexplained. A separate model review judged the change as strict otherwise.

## Three hundred servers

`restart-storm` with a million marks and 300 servers in the cut region, 23 to 34 on each 8-core machine.

| Seed, commit | Cores | Sessions a second | Flags | Result |
|---|---|---|---|---|
| 107468, 89a27f4 | 72 | 1,500 | `server` | Out of memory before any fault. Each server had 44 MB live, and G1 had grown it to 950 MB |
| 678373, 05bc0a2 | 72 | 1,500 | Four sets, side by side | 396 wrong denials. The last port opened after 36 s, and the flags made little difference |
| 878720, 6dc4900 | 104 | 3,000 | `server`, `-Xmx1g` | 82,530 wrong denials. A median of 6 CPU-s and 243 MB to open; the last took 69 s |
| 885995, 4968612 | 104 | 600 | `crowded`, `threads: 1` | No wrong answer, with 239,033 cases of P9. A median of 2.7 and 3.0 CPU-s (at most 5.6) and 166 MB to open; the last took 16.4 and 14.0 s |

In the third run the cores were full from the first second, before any fault: 300 cold JVMs each compiled the same code, which
took a quarter to two fifths of every machine. The same restart with no traffic, on four machines:

| Flags | CPU-s with a snapshot | Without | PSS | All open |
|---|---|---|---|---|
| `server`, `-Xmx1g` | 3.0 to 5.3 | 3.7 to 6.3 | 225 MB | 10 to 19 s |
| The same, with no optimising compiler | 2.0 to 3.7 | 2.4 to 4.4 | 195 MB | 7 to 13 s |
| `crowded` | 2.3 to 3.3 | 2.7 to 4.1 | 150 MB | 8 to 11 s |

So the manual now recommends `crowded` for a server with less than a core. CPU and memory are read when the port opens, which
was within 0.1 s of the first answer for the slowest server of the last run.

Two results needed a second look.

- The second and third runs also counted 36,242 and 45,855 cases of P9. The checker had taken wrong denials for signs that the
  cut region knew of marks saved elsewhere. In the histories, a permit came over 2 s after a `revoked` in no session of one
  and ten of the other, all within 5 s of the heal and with no restart between.
- The last run **failed as first judged**, on ten requests that broke 35 to 50 ms before the logged kill. They were on two
  machines whose clocks then measured about 100 ms fast. With the kills' `begin` 110 ms earlier, the same history passes.

## Restarts and a power loss at the peak

**The question.** Can every process be restarted in turn at the peak, and a region lose its power, with no good command denied by a running
server? Are mints back to normal within 10 s of the servers' return, although thousands of clients reconnect?

**Method.** There were 47 virtual machines, in regions that were 40, 60 and 80 ms apart. The 18 servers (8, 6 and 4 a region) and the 14 load processes
had 4 cores each, store members 3 or 4, and directory members 2. Clocks were steered to within 2 ms of one. The workload was the peak, with half of the devices picking a
server for each exchange.

From 45 s on, one process got SIGTERM every 8 s and was started again at once, 30 in all. A region's servers went from last to first. A device moves on to
the next server in its list, so the other order would gather all of them on one machine, which no tunnel could carry. At 302 s the largest region fell silent and lost its unsynced writes and its memory.
It was started again at 320 s. Meanwhile 5,000 more clients at two addresses each asked for a token on a connection of its own, once a second until they had it. An admin at each of those addresses
revoked twice a second, on new connections.

We did not put the load beside its servers, because it would have lost power with them. All device traffic therefore crossed the tunnels, and we used enough machines to keep each
tunnel at about 0.7 of a core. That left the servers' machines about 70% busy. A server with fewer neighbours takes more traffic when it opens, and these runs do not show that.

| | b37bf76, seed 420907 | 0166927, seed 362137 |
|---|---|---|
| Verdict | **Failed** | Passed |
| Good requests denied | 22 of 23.7 million | None of 24.0 million |
| Commands that a running server answered after 2 s, or not at all | 1,736 | None |
| Silence on a revoked shell | 1 | None |
| Logins held up for over 2 s beside a restarted member (P12) | 1,529 | None |
| From a server's launch to its first answer, at most | 10.5 s | 6.3 s |
| Mints in a region whose server restarts | A p99 of about 3 s, for 3 to 18 s | Refused only beside one of the 18 restarts: 406 in 4 s |
| From the first open device port after the power loss until no mint is refused | 41 s | 9.7 s, which is 15 s after the launch |
| The same, until the last of the 5,000 clients had a token | 36 s | 12 s |
| The drill's slowest revocation that was sent after the API had opened | 3.4 s | Under 1 s |
| The admins' revocations | All saved | All 84 saved, in at most 1.2 s |
| Sessions completed | 93.8% | 95.4% |

In the first run every denial came from one server on a slow machine, in the 5 s after each of its starts. The API also took connections some seconds before it could answer them, so clients
waited there in place of moving on. The admins' waits are left out for that run, because they shared a busy thread with the 5,000 clients. Between the two runs the start, TLS, the leases and the throttle all changed,
so these runs cannot say what each change gained.

The second run meets the 10 s with little to spare, and it is one run. Its refusals rose again for 2 s as the crowd's connections got through. The drill also lists 8 tries of revocations that broke with no fault to explain them, which its 1% tolerance
allows. The three that it shows were reset within 8 ms, in the region that had lost power, so we take them for connections that were kept from before. Neither run searched the audit log: in the first we gave up after two minutes.

A trial of the scripts at 3% of the peak, with one core for each process, failed too (b37bf76, seed 1001). Its load machines were full, and 17% of the mints got no answer. It had 17 late permits, and no wrong answer.
