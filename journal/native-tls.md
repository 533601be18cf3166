# Native TLS

## The problem

A server that had just started spent 0.3 to 0.5 of its 2.5 cores on handshakes, in a restart storm on a full machine. The JDK's TLS and its elliptic curves are Java, so they are
slowest exactly when every client and member shakes hands at once. On separate machines, the last of 5,000 reconnecting clients minted 35 s after its region's ports had opened.

An [earlier profile](a-cold-server-under-a-stampede.md#wrong-guesses) had cleared the handshakes, but it was of a step in load, where clients keep their connections.

## Options

| Option | Verdict |
|---|---|
| The JDK's TLS, warmed up at the start | Not built. It adds to the compilers' work, which is most of a start already |
| A native provider of only the ciphers, under the JDK's TLS | Not built. The handshake's own code would still have to be compiled |
| **BoringSSL, through Netty's own binding** (358f285) | Chosen. The links and the API already ran on Netty, which falls back to the JDK where the library does not load |

The command line keeps the JDK's TLS, since its ahead-of-time cache is built for that.

## What it gained

We changed the order of a start in the same build, so the two were not timed apart. In that build the thread that dials and accepts links took 0.04 CPU-seconds of a start,
where it had taken 0.12. The handshake threads fell only from 0.26 to 0.17, because the certificate of a link's peer is still checked by the JDK, which first builds its table for P-256.
The API checks no certificate.

In steady traffic we saw no difference. Encryption was never much of it.

## What to mind

- BoringSSL asks a key manager for the key types of TLS 1.2 whatever the version, so an EdDSA key has to be offered unasked.
- Its message for a refused certificate is "General OpenSslEngine problem". The log gives the cause in its place.
- Protocols for ALPN belong to a context and not to a connection, so each lane has a context.
