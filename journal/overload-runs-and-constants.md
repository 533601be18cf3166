# Overload: the constants, and the runs in full

The manual's page on overload says what an operator sees. This entry keeps how the controller was tuned and the runs behind that page, as they stood at f72c6623.

## How a server knows

A server measures how long requests wait: in the kernel for the TACACS+ and RADIUS threads, and in line for the thread that asks the store. A shard's
leader measures its own loop. A queue counts as a **backlog** once it has not been empty for 150 ms, so a pause that is soon worked off changes nothing.

Nothing is limited until a backlog reaches 250 ms. From then on the server takes the load that it carries as its **capacity**. Most of a session's cost comes in the seconds after
its mint, so the server takes off what its open sessions will still bring, and lets in a share of the room that is left.

| Backlog | Mints |
|---|---|
| Under 100 ms | They get nearly twice the room. If that holds any back, the estimate of the capacity rises, faster and faster |
| 250 ms, or 150 ms in a long flood | They get just the room, so the backlog settles here |
| Over 550 ms | Each server still allows 20 a second |

A backlog that is falling counts as what it will be 0.6 s later. While the demand fits the capacity, the last two rows begin at 400 and 880 ms. Handshakes and password checks follow the same rule 200 ms later, down to 5 and 2 a second, because a client needs a connection even to be refused.
At a backlog of 2 s in the server itself, no new work waits more than 200 ms for its refusal.

The estimate is trusted as far as it was measured. A long overload leaves a limit for about 50 s, which meets the next flood at once.

A backlog that comes with no flood may be a stall, such as a change of leader. So for its first 3 to 10 s, and again 0.3 s after it has gone, the room is at least the **usual rate**, which is what the server carried before it.
This holds while the demand is under three times that rate. A shard's new leader knows no usual rate, so it lets the first 300 mints of other regions through any backlog.

A server that takes over a lost neighbour's clients sees twice its usual demand. So a demand of up to 2.5 times its rate of 8 to 24 s ago counts as room too, until a backlog has held mints back for 3 s.

Each process reports its backlog when it polls the witness, and the reply carries the region's. So every server of the region holds back mints
for one that is late, and the region's shards hold back the mints of other regions. Late servers count only once they answer a quarter of the region's commands, so one starved machine
stops nobody else. The backlog travels from feature level 3, and below that each server acts on its own.

`latchkey_backlog_seconds` shows both figures. If it stays above 0.25, add servers or CPUs.

## Deadlines

A TACACS+ request is dated from its arrival in the kernel. A command with no decision is denied 1.8 s after it was read, or 2.8 s after it arrived if that is sooner, because a
device may give up after 3 s and then run it. One that is read in the last 0.2 s gets half of what is left. After 3 s the same holds for the usual time-out of 5 s, and after that a command gets the whole 1.8 s. So set one of those two time-outs on a device that has a fallback.
A command or login that has waited 3 s, and whose device has closed the connection, is dropped. An accounting record is still kept.

If the whole process stands still for about 0.5 s, in one stop or in many, each command that it held gets one more try, by the same rules. So a woken server decides under a fresh lease, or denies before the device gives up.
While stops keep coming, a server denies earlier by one and a half stops, so that the next one does not make it late.

A command that has met a stop may wait longer if it **seems good**: the rules permit it, and either its line is cached, or the server knows of no lock or mark that could hit it. The second case needs feature level 5.
Such a command gets 0.7 s, or 1.8 s once the server has a lease. Only time in which the process runs counts, up to about 10 s by the clock. Its device may give up meanwhile and ask its next server, as it would if this one were dead.
If a mark arrives that may hit the command, the usual deadlines apply again.

## Fair shares

| Resource | Shared by | Rule |
|---|---|---|
| Mints | Principal | Whoever has had the fewest in the last few seconds goes first. While one sends over a third of them, the others do not wait at all, unless they alone are too many or the backlog reaches 1 s |
| Handshakes and password checks | Address, or IPv6 /64 | Whoever has had the fewest goes first |
| The 10,000 HTTPS connections | Address, or IPv6 /64 | When all are taken, a newcomer replaces the oldest connection of the address that holds the most |
| Accounting records of over 1 KiB | Device | The audit log takes about 2 MB of them at a time, the lightest device's first. One that has waited 2.5 s gets ERROR |
| Logins, and start and stop records | Device | One may have 512 of each waiting for the store. The rest take turns with other devices' surplus |
| A shard's million unspent tokens | Principal | One may hold a third of what is still free. Its next mint gets `429 throttled`, with `Retry-After: 15` |
| A shard's memory | Principal | The same. A shard has room for one token, receipt or login for each 600 bytes of its leader's heap |

A job that is `throttled` for its logins must end some, or an admin must close its lines. If its devices send no stop records, give the shard's members more memory or shorten `login_lifetime`.

Ten handshakes a second are kept for revocations and `/readyz`. They go to addresses that have lately asked for `/v1/marks` or `/readyz`, and to clients that offer the ALPN protocol
`latchkey-urgent` beside `http/1.1`. The Java client offers it for marks, and the `latchkey` command for every change.

## Spreading devices

Many devices keep to one server until it fails them. When a region's servers come back one after another, its busy devices therefore gather on the first.

For five minutes after it opens its ports, a server sends some of them on while it permits over 500 commands a second, and a quarter more than the mean of the region's serving servers.
It does so by closing the connection of one command's accounting record in 16, with no reply. The device sends that record to its next server, and stays there. Both servers keep the record, so it is in the audit log twice.

| A device is not sent on if | Because |
|---|---|
| Its record lacks `no_fallback: true` | It may take all of its servers for dead, and then run commands unasked |
| This server has sent it on in the last five minutes | It may have no other server |
| It keeps one connection, or uses RADIUS | A command may be on that connection, and RADIUS has none to close |

From feature level 5, a starved server of any age does the same with up to 50 devices a second. It counts as starved for 10 s after requests have waited 1 s at under 500 commands a second.
It keeps its devices unless most of the region's other servers serve, have no backlog, and poll the witness without gaps.

A new server needs feature level 3. Spread other devices with a balancer, or have them go back to their first server.

## What was measured

P14 does not hold in these conditions.

- **A cold server on a machine with no CPU to spare.** For a few seconds it may answer late, or deny a good command that it could not judge in time.
- **Hundreds of servers with a third of a core each, at the peak.** They fill their machines before any fault, and deny good commands or leave them unanswered.
- **Three hundred servers on one machine of 32 CPUs, at a tenth of the peak.** In one run of the restart storm (seed 90131) the last server answered after 48 s, and 1 of 1.4 million good commands was denied, just after the cut healed. No owed denial was missed. The small regions refused 121 sign-ins of the set-up, and one resent login failed. [A run on a build with larger CPU shares](the-heal-starves-the-witness.md) denied 1,628.
- **A step from idle to 1.5 times the peak, with one job sending half, on one machine of 32 CPUs.** Commands are answered rightly and in time. But [other senders' mints are refused too](one-job-sends-half.md#on-a-running-lab), and some mints time out.
- **Store members with no CPU to spare.** A server can lose its lease for a moment, and then denies commands.

`half-failures.json` at the peak **fails** on one machine of 32 CPUs, of which it takes 27 with its load. With seed 550054694 no good command was denied, and 99.1% of the sessions completed.
But mints were refused for the first 12 s, for 4 s more of the warm-up, and for most of the 20 s in which the busiest region reached its shard's leader through a follower.

A virtual machine that a whole cluster shares with its load [is full at about four fifths](what-is-full-at-the-peak.md). The servers' threads then wait for a CPU longer than they run, so mints can be refused while a fifth of the machine counts as idle.

A warm server that gets 1% of a CPU still answers 20 commands a second in time. One that gets less than its commands need denies good ones or answers late. It keeps its ports open, because a device with a fallback and no other server would run every command unasked.
A device with `no_fallback: true` gets ERROR instead or is sent on, and moves to its next server.

A server that carries a quarter of its region's commands, and is late for more than about 3 s, has the whole region's mints refused until it catches up. Other machines may be idle meanwhile.

## A restart storm

The workload is the peak in three regions with a million marks. It cuts off a region that is 80 ms from the others, and restarts both of its servers twice. The cluster and its load share one virtual machine with 32 CPUs,
which they all but fill. Each row is one drill of commit a8133cd.

No good command was denied or unanswered once a port was open, and no revoked shell was permitted. One run **failed** all the same, because mints were refused as `overloaded` while the drill counted idle CPUs.
In the others, mints were back to normal within 12 s of each storm. The target of 95% of the sessions is **missed**.

| Seed | Verdict | Last server's first answer | Sessions that were told to wait | Sessions that completed |
|---|---|---|---|---|
| 278342600 | Passed | 3.6 s | 3% | 89% |
| 72897452 | Passed | 4.1 s | 3% | 89% |
| 1020613431, while the host withheld three times as much CPU | **Failed** | 4.1 s | 4% | 88% |

A session with a command that meets closed ports does not count as complete, so about 93% is the most that this workload allows.

## A lasting overload

Each row is `latchkey drill bench/overload.json --scale 0.7` at commit 611a514, on a virtual machine with 8 CPUs, of which the two servers share one. It offers 420 and then 1,050 sessions a second, for two minutes each.
All three runs passed: no good command was denied, unanswered or later than 2 s from its send.

| Seed | Slowest command | Sessions a second: best 10 s of the rise, first flood, second flood | Commands a second: the same | Mints normal again after | Mints that timed out |
|---|---|---|---|---|---|
| 92309 | 1,616 ms | 225, 255, 163 | 3,742, 4,979, 3,634 | 0 and 2 s | 94 |
| 923010 | 1,463 ms | 229, 231, 221 | 3,785, 4,868, 4,181 | 2 and 2 s | 0 |
| 923011 | 1,711 ms | 223, 304, 232 | 3,619, 5,897, 4,983 | 0 and 2 s | 523 |

The rise before the floods had no mint refused, so it may understate the best rate. Against the best 10 s anywhere in a run, the floods answered 53 to 79% as many commands. The machines' own speed varies about twofold within a run, and
refusals take about a sixth of the CPU in the second flood. The time-outs all came in the first 20 s of the first flood.

## JVM flags

The launcher and the lab read each role's flags from `jvm/` in a release, and from `src/main/resources/jvm/` in a
checkout. A server's heap is at most 4 GB, and a member's a quarter of the machine's memory.
`LATCHKEY_JAVA_OPTIONS` adds to the flags, as in `LATCHKEY_JAVA_OPTIONS=-Xmx2g`. With `LATCHKEY_DEBUG`
set, a failed command prints its stack trace.

A server with less than a core to itself starts sooner and stays smaller with the flags in `jvm/crowded.options`. The launcher uses them if the topology puts more than 12 servers on the server's host,
and more than that machine has CPUs. `init` and `issue` write the count to `servers-on-host` in the server's folder. Where the topology does not show the crowding, as with containers,
set `LATCHKEY_JAVA_OPTIONS=@/opt/latchkey/jvm/crowded.options`. The heap is then at most 256 MB, which holds 45,000 devices and a million marks, so add `-Xmx` for a larger estate.
The server has one thread for devices, and its warm-up is only two sessions. Such servers also spread their audit records over the members that do not lead.
They ask another region's shard for records that its own servers left there at random, at most about ten minutes apart. After a cut they wait up to 30 s before they report to the directory.

Such a server also gives way when its machine's CPUs are short, so that hundreds of them starve neither a member nor each other. It asks for a thirty-fifth of
an ordinary process's share while it starts, and for an eighteenth once it is open. It asks for more when its start takes over 25 s, when it runs late or when it answers more commands, up to a whole share at about 700 a second.
With under 300 commands a second, it asks for only a forty-fifth while its whole region is late or its lease is overdue, so that the members can catch up.
This works where Linux shares CPUs out by session (`kernel.sched_autogroup_enabled`), and the server leads a session of its own. Where cgroups share them out, give the members a higher `CPUWeight` instead.

A build, or `latchkey rehearse` in a release, runs a cluster under load for 15 s on loopback. It records the classes and
the methods' profiles in `latchkey-server.aot` for servers, `latchkey-token.aot` for `token` and `ssh`, and `latchkey.aot` for the rest. That cuts the cost of a
start by a fifth or more, and a new process reaches full speed sooner. A cache that is older than `latchkey.jar`, or of another JDK, is ignored, so copy them with `cp -p`
or `rsync -a`. Never put another release's jar beside a cache, since the JVM would run the cache's classes. `mvn package -Dexec.skip` builds without them.
