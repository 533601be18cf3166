# A device with several addresses

## The problem

For a dual-stack device, an inventory's primary address is the IPv6 one, while the device may send from either. Requests from the other were dropped.

## Options

| Option | Why not |
|---|---|
| A second record for the other address | A token is for one record, and nobody knows which address the device will use |
| Translate the other address to the first at the port | The directory would not see that address move to another record, so a revoked shell could come back there |
| **One record and one set of lines, handed over with each address** | Chosen |

Each address that a record gives up is remembered as if it had been the record's only one, so the hand-over needed one new case only. Losing an
address starts the record's lines afresh from a copy, as a renumbering does: the box may have left with that address.

`OtherAddressesTest` plays 1,000 random stories of such edits. At first no record in them turned into a network, and a review found what
that hid: the lines went only to the box at the first address, so a login from the other revived a revoked shell. The exhaustive exploration of edits and the simulation do not have second addresses.
