# A cluster that outlives its name service

## The problem

The runbook advises a DNS name for each member. Each dial looked its name up, and failed if the look-up did. The JVM's cache hid that for 30 s, and open connections hid it until one broke.
With DNS down, `denial-name-service-is-down.py` showed that a cut of 5 s never healed, so a revoked shell went on running, and that two restarts in turn took a region down.
A network outage is when DNS is most likely to fail, and when engineers most need their routers.

## Options

| Option | Outcome |
|---|---|
| The JDK's `networkaddress.cache.stale.ttl` | Rejected on paper. It is one line, but it ends with the process, and a caller still waits for the look-up that fails |
| Look up first, and fall back on the last address | Rejected on paper. A resolver that hangs takes 5 s or more for each try, and a heal has 10 s in all |
| Dial the last address at once, and look up beside it | Chosen. A member that has moved costs one attempt at its old address, and the next attempt has the new one |

An old address is safe, since a dialler checks the process that the certificate names.

## The rest of the kind

- A server may first need a member while DNS is down. So every member's name is looked up every 15 s, dialled or not. Literal addresses cost no look-up and no file.
- A `listen` name and the UDP syslog collector were looked up at the start, and a failure ended the process. They use the same book. These last for the whole run, so they wait up to 1 s for a fresh answer.
- The file is in the audit folder, the one writable folder that every kind of process has. Snapshot folders get deleted. It is read and written on other threads, so a hung disk holds up no dial.
- Look-ups ran on virtual threads, where a native call that hangs keeps its carrier. They now have ordinary threads, at most one for each name.

`status` shows a warning and not `UNWELL`, since `status --wait` must still pass between the restarts that an outage may need.

The tests are `AddressBookTest` and `TlsLinkTest.aPeerIsDialledAtItsLastAddressWhileLookUpsHang`.
