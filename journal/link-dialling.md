# Dialling: quick after a heal, patient with a slow peer

## The problem

A kept TCP connection backs off during a cut and notices the heal many seconds late, so attempts must
be short. But a cold JVM on a starved machine needs many seconds for one handshake, and a listener
that 300 servers dial at once needs several. From the dialler's side both look like silence.

## Options

| Option | Outcome |
|---|---|
| One attempt with a short time-out | Rejected on paper: a slow peer never finishes, and each retry adds to its queue. |
| A time-out that grows | Rejected on paper: it is longest exactly when a long cut heals. |
| One kept attempt, and beside it a fresh one each second | Chosen (f682d98). The listener skips handshake work for connections already closed, so abandoned attempts cost it little. |

A connection that falls silent is likewise not dropped at once. It takes no new calls while its
replacement is dialled, and is kept if it speaks first. Otherwise one long pause of a witness would
make every server shake hands with it again just as it wakes.

## Measurements

On a busy 32-core VM, with calls that time out after 500 ms and are repeated:

- Eighteen cold JVMs started at once on two cores, one listening: all 34 connections were up after 13
  to 20 s.
- Three hundred connections at once to a cold listener on two cores: all up after 5.3 s.

The kept attempt first lived 20 s, which seemed generous and which the first test reached. It now
lives a minute; that costs nothing in a cut, where the fresh attempts do the work.
