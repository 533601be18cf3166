# HTTPS connections take every descriptor

**Found by** a model tester of clients and connectors, with `denial-https-connections-take-every-descriptor.py`.

## How it showed

Under an open-file limit of 4,096, one address held every descriptor through the API's port. A revoked shell's command met silence.

## The cause

TACACS+ was allowed nine tenths of the limit and HTTPS a fixed 10,000, each as if it were alone.

## The fix

`Capacity` divides the limit once. HTTPS gets at most a quarter, a quarter or 4,096 is kept for files and links, and TACACS+ gets the rest.

## The cost, and what is left

Under a limit of about 80,000, TACACS+ holds fewer connections than before: half of the limit at worst. A connection is counted just after it is accepted, so a burst can
reach into the reserve for a moment.

## What the fix broke

One address got a quarter of what TACACS+ may hold, so its share fell too: from 4,500 to 2,726 under a limit of 20,000. The older `overload-many-rules.py` sends 4,000 commands from one address, and showed it.
The share is again worked out from the open-file limit, as in 0.3.0. It stays under half of all, so it now takes three addresses to fill a server with a low limit, where it took four.

## The tests

`CapacityTest`, the script, and `denial-one-address-gets-fewer-connections.py`.
