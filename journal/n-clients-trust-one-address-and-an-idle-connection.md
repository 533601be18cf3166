# The clients trusted a name's first address, and an idle connection

**Found by** a model tester of clients, with `denial-command-tries-only-a-names-first-address` and `denial-python-fails-on-a-connection-that-a-firewall-forgot`.

| How it showed | Cause | Fix |
|---|---|---|
| `token` exited 1 and `lock` exited 3, though the name's second address served | The Java client dialled only the first | It goes on to the next, and tries one that has failed last. The addresses share the 3 s of a dial, with at least 1 s each |
| A Python client with one URL raised `NoAnswer` after a pause | A firewall had dropped its kept connection in silence. By reading, Java's did the same | Both give up a connection that has been idle for 30 s |

| Option for the idle connection | Why not |
|---|---|
| Try a new connection after a time-out on a kept one | Every hung server would cost twice the time |
| TCP keep-alives | A proxy that counts only data still forgets |

**Cost.** One handshake after each pause of 30 s. A firewall that forgets sooner still costs one request. An address that accepts and then hangs fails that dial, and only the next goes elsewhere.

**Tests.** `PoolTest` and `test_client.py`.
