# Drains and restored shards

## The problem

2 of 300 fresh `--draining` seeds failed, and 6 of about 900 before that. The next 400 were clean, so we traced the seeds that we had, one of them at its old commit.
We had feared a race in the drain itself. But each P2 failure that we traced also had a whole shard that was restored or wiped.
P2 lets such a shard refuse the copies of its lost answers. With a drain, though, a second shard knows the token, and the answer depended on which one was asked.

| Seed | What happened | Fix |
|---|---|---|
| 880190291 | West forgot a receipt, and its host answered from the copy. After the undrain west was asked again | An undrain brings receipts back |
| 512000026, at 197c92f3 | A token moved and was spent. Its first shard forgot where it had gone, and refused it in the undrain, 1 s behind the server's index | The same. And a shard calls no token unknown while it is behind its sender, or awaits the device's parcel |
| None: from reading | A host gave a token back, and then forgot that. It refused a token that another shard would still take | For as long as its note would have lasted, it passes the request to the device's home |
| 920000011, after those fixes | The host forgot its copy while the drained region was cut off. All shards outside said "unknown", and the original turned up at the heal | The host says that it may have forgotten, and only the token's own shard may then refuse |

`DrainsAndRestoresTest` has all four.

## How receipts travel

Even shares could not serve an undrain, since a receipt must be at its device's shard as soon as that shard answers.
We had turned down moving them by device because every step would decode every receipt. Each now has four bytes beside it in memory, the hash code of its device's name, from which its slice follows. A step scans those and decodes only its slice.
Both directions use that, and the count of copied receipts is gone. The scan's cost at the peak has not been measured.

| Other option | Judgement |
|---|---|
| A shard that has lost state has the server search all others, and gives an error if one is silent | No. A cut region could no longer refuse its own expired tokens (P7) |
| The same, but refuse if one is silent | No. The answer would then change with every cut |

## An error beside a stalled step

In seed 880190068 the request was a command, not a login, and its device was in no drain. A server reads many lines in one request, and the shard held the whole request for one line that had yet to arrive.
That path takes denials, and good commands too while a mark is known ahead. A server now sends the lines of a step under way apart, in a growth as well.

Reading that code showed another. A shard gave no summary for a line whose region had ever been drained, unless it kept that region's devices. A stand-in's Junos login is just such a line, so its exec worked only at the server that had cached it. `BesideADrainTest` has both.

## A second reading of the fence for renames

The narrowed fence holds.

- A box has two names in two regions only while its own region moves. A change of region and a loss make its ports count as shared.
- The mark from an earlier drain may pass for a later one with another partner. That is safe, since an order waits until every shard of both regions has reached its index.
- The price is that, while either region is cut off, such a box takes no login under a retired plain name.

`RenameFenceTest` fails 12 of 12 cases with the fence made wide again. With one mark for both questions it fails in one world of four.

## What is left

From reading, and in no seed so far: a shard loses a receipt after an undrain, and refuses a copy of its request, as P2 allows. A second drain within the receipt's minute then leads the next copy to the former host, which still has the first answer.
No token is spent twice. Closing it needs receipts that can be taken out of a shard, or the search that the table above turns down.

After the fixes we ran 1,000 seeds of `--draining` from 930000000 at c608e176. At ae284662 we ran 400 of `--moving` from 940000000, and 400 plain ones from 950000000. Two failed, neither by a permit nor on P2.

| Seed | What happened | Judgement |
|---|---|---|
| 930000399 | After a loss, a mark on another sign-in ended a plain login on an IOS port. That dead login barred an older token on the same port | The same as after a change of region, where `Lines.mayDenyItsPort` expects it. That rule does not count a loss as a second home |
| 940000143 | A stand-in's Junos login was revoked while the home was cut off. Its exec got `no_store`, where the checker wants a refusal | The silent home may have a newer, good login on that line, so the server cannot know |

Of 500 more of `--draining`, 960000481 failed P2, through our own first fix. An undrain copied the receipts of all the host's guests, which we had thought harmless. One that the host then lost came back by way of the other guest. An undrain now takes only its own region's, and those of removed devices.
