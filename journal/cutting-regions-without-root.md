# Cutting regions without root

## The problem

The demo, the tests and the drill all cut a region, on a laptop or in CI, as an ordinary user. The
cut must be silent. A reset or a refused connection tells a process at once that its peer is gone,
and the hard cases (a round that just never finishes, an append that may or may not have arrived)
would never happen.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Firewall rules, or `tc netem` | Needs root, and changes the whole machine |
| A network namespace for each region | User namespaces are often switched off, and outside clients on plain loopback could not reach the servers |
| A switch inside the link that drops messages | Test code in the product, and it would skip the TLS handshakes and time-outs that a real cut meets |
| SIGSTOP on the other regions | They must go on, to save the marks that the cut region misses |
| **A relay on loopback** (eb79670) | Chosen |

Each process's configuration already maps a member to the address that this process dials, so the
relay needs nothing from the product but the topology's `via` key, which NAT needs anyway.

## What the relay had to get right

- **It holds bytes and never drops them.** TLS would turn a dropped byte into an immediate, loud
  error. Holding is also what TCP does, and it gives the dangerous case for free: a request that
  its sender gave up on arrives after the heal.
- **A close is held too.** Otherwise killing a process behind a cut would be visible across it.
- **A dial during a cut is accepted and then ignored.** A user process cannot swallow a SYN. The
  link therefore counts a request as possibly delivered only once the handshake has finished.

It does not model TCP's back-off: held bytes flow the moment the cut heals. A design that depended
on kept connections would look better here than on a real network, so time to deny after a long cut
must also be measured across real machines.

## Ports

Asking the kernel for port 0 gives an ephemeral port, which any outgoing connection may take while
its process is being killed and restarted. A drill makes tens of thousands of those a second. Ports
therefore come from outside that range, in blocks of 64. A lock file would outlive a crash, so the
claim on a block is a bound socket: UDP while `lab up` runs, TCP in the keeper afterwards. The two
overlap, which leaves no moment for another lab to slip in.

## Leaving nothing behind

A shutdown hook covers Ctrl-C but not SIGKILL, which is how test runners end things. So the keeper
watches the process that started the lab, and takes the lab down when that dies. `DemoIT` tries
both.
