# Spreading a returning region's devices

## The problem

Many devices keep to the first server that answers. While a whole region is down its busy devices go round their servers, and they stop at
the first that opens. On [separate machines](separate-machines.md#d-full-tunnels) that filled one machine while its neighbours were idle.

Devices cannot be changed, and TACACS+ has no safe redirect. All that a server can do is to fail a request.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Open all ports together | The first server would wait for the others, and a closed port lets a device with a fallback run commands. It also does nothing for machines that come back minutes apart |
| Answer ERROR | A device then asks its next server for that request only, and comes back |
| Hang up on a login or a command | A user waits, and a command may run unasked |
| **Hang up on a command's accounting record, and keep the record** | Nobody waits for it, and no count of shells depends on it. A device with no other server loses nothing |

A server must know its share. Its polls already told the witness how many commands it had permitted, so the reply now says whether that is a quarter over the mean.

We first planned to move a computed share of the devices, by a hash of their names. That would also have moved idle devices, which never left home. One record in 16
needs no estimate: the busiest devices go first, and it stops when the witness says so.

## Only devices with no fallback

A device that keeps to a server does so because it remembers failures. The one that we hang up on has just seen its other servers fail, so it may now take them all for dead.
We could not find out what each platform does then. One with a fallback might run a revoked shell's commands, so only a record with `no_fallback` is moved. The lab's
devices have a fallback unless the drill gets `--no-fallback`.

Hanging up on a kept connection could cut off a command that is on its way, so that fifth of the devices stays as well.

## Measured

`restart-storm` at a quarter of the peak, with one storm and no cut. The region's five servers had a machine each, and were launched 3 s apart. These are the connections that
each machine accepted in a second, from the busiest down. Before the storm each had 1,800 to 2,100. They include probes and resends, which every server gets alike.
Both drills passed.

| Devices; commit, seed | 5 to 10 s after the first launch | 20 to 25 s | At the end, after 90 s | Authorize p99 ms |
|---|---|---|---|---|
| With a fallback, so none is sent on; 2445300, 255592 | 4,231, 242, 194, 2, 1 | 6,927, 1,004, 766, 629, 396 | 7,804, 1,236, 996, 872, 697 | 492 |
| `no_fallback`; f896d74 with 497e214, 805682 | 4,608, 2,381, 254, 2, 2 | 2,605, 2,553, 2,451, 1,735, 1,139 | 3,266, 2,960, 2,600, 1,945, 1,352 | 36 |

So the busiest server ends with 1.35 times the mean, against 3.4. Each row is one run. The first is of a later commit whose servers cost a fifth more, which may explain part of its waits.

The drill's checker accepts one such break for each device and each start of a server, and no other.

A separate model review: `HangUps` makes the checker weaker. It is narrow in kind, but asks neither that the server was crowded nor that the cluster was at level 3, and it takes the start of a run for a launch. So in a run of under six minutes it forgives one broken command record for each such device and server, even with no fault. It forgives no answer to a command. `Renewal.overShare` is safe beside 0.2.0, since it is not sent below level 3 and then reads as false, but it has no named feature.
