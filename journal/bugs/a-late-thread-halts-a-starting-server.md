# On full CPUs, a server could halt as it started

## How it showed

A soak restarted three servers on two crowded CPUs. Two of them stopped just after their warm-up, with `epoll_ctl: errno 2` from `Door.shut`.

## The cause

The warm-up has a TACACS+ port of its own. Its close gave each thread a second to end, and then closed the listening sockets whether or not they had.
The kernel gave those numbers to the next sockets. The late thread then asked its poller to forget a descriptor that was no longer the one that it knew, and an exception in any thread halts the process.
Until then the late thread could also have accepted connections on a number that had become the real port's.

## The fix

| Option | Why not |
|---|---|
| Ignore the error | The thread would still use numbers that are others' |
| Wait for the thread without limit | A thread that is stuck would keep a process from stopping |
| **Shut the port at once, and close its sockets when the last thread ends** | Chosen |

`TacacsListenerTest.aThreadThatOutlastsTheCloseEndsCleanlyAndLeavesTheNextPortAlone` holds a thread in a decision through the close, and fails with the same exception without the fix. A RADIUS thread closes its own sockets, and never had this.
