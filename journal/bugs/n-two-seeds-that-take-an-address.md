# Two seeds in which a record takes an address

**Found by** a sweep of 750 plain seeds from 951000000 and 750 with `--moving` from 952000000, at ad914f07. Both also fail at 54ad1ad3. Neither was tried on a lab, and no fix was built. Each test is expected to fail.

| Seed | How it showed | Cause | Test |
|---|---|---|---|
| 952000245, `--moving` | A revoked shell was permitted | An admin had closed its line while it was open and not revoked. An IOS record then took the address of its IOS XR box, which stayed there, and brought a good login of the same user, remote address and port. A closed shell is not counted again for a record with ports of their own, so the later mark found nothing | `RevivedShellsTest.aClosedShellGetsNoRightsFromAnOwnPortRecordThatTakesItsAddress` |
| 951000406 | A good shell was barred | Its record took back a second address, which it had last had in another region and with another first address. That region was cut off, and until its hand-over a revoked shell may be under any older name | `OtherAddressesTest.norDoesItDenyAGoodOneWhileItsFormerRegionIsCutOff` |

The first needs a record whose platform is not true to its box, which [Shells](../../docs/internals/shells.md#what-is-assumed) assumes it to be.

A later sweep at 599464a1 was stopped before its end. Its seed 954000134 of `--moving` is [a third case](n-a-replaced-shell-comes-back.md).
