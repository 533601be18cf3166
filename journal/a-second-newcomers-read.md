# A second newcomer's read

For 0.7.0 the README lost its list of known issues, and the largest packages were split. The test was whether someone who has read only the README and the architecture page finds three places in the code within minutes, and can explain ten known issues.

**The reader was a model, not a person**, there was only one, and it graded itself. It had no earlier knowledge of Latchkey, and read the pages of 85cbf0c7. It had not seen [the first such test](a-newcomers-read.md).

## Three places in the code

It listed the names of the main source files, and opened three by their names. That took under two minutes by the clock, which says little about a person, so the count of steps is the better measure.

| To find | Opened | Result |
|---|---|---|
| Where a command is decided | `server/decide/Authorizer` | Right at the first try |
| Where a token is spent | `store/tokens/Redemption` | **Wrong**: that is only the answer. A search for methods that return it found `Tokens.redeem`, in the same package |
| Where a lease is renewed | `server/lease/Lease` | Half right. `Lease.renew` takes a renewal, and two more searches found `Witness.renewalFor`, which gives it |

The packages' names did the work. The architecture page named none of the three, and now names them all.

## Ten known issues

`shuf` drew ten of the 45 numbers. The reader wrote down what each means, what it takes and what to do, from its row alone. Then it read the linked pages, and the tests that show them. A guess that proved right counts as a miss.

| # | The reader's account, in short | Grade | What misled |
|--:|---|---|---|
| 4 | A revocation is saved while a region's store is down. The cut comes before its servers fetch it, so the region honours the old access. Lock locally | Partly | It did not know what a "crowd" is. The glossary lacked the word |
| 28 | A region lacks a large edit, and requests for its devices fail at other regions' servers | Partly | "It lacks" could be either region. It missed that devices which the edit leaves alone fail too |
| 32 | After a loss of power a region denies commands, its tokens are void, and under load some commands time out | Partly | It took the 12 to 20 s for the rule. The test needs members that are short of CPU |
| 34 | A script runs twice on one port, and the first run's logout comes late | **Wrong** | "Run" and "the first exec was not counted". Nothing is late: both tokens were minted before either login, so the shard cannot order them |
| 35 | An IOS device takes a used address, and its shell is denied | Partly | It could not say what "a close" is, or why any of this matters |
| 40 | A new sender disconnects a good shell by mistake | **Wrong** on what it takes | The row left out that the request repeats one which the device had refused before level 6 |
| 41 | A cut in a drain strands the tokens of the devices that are moving | Right | |
| 44 | Old passwords stop on a device whose address changes to or from a network | Partly | "Close the device" sounded like shutting it. It is a command that confirms that no shell is left |
| 46 | An old account that looks like a tagged name is denied. Rename it | Right | |
| 53 | A search claims to be complete and is not | Partly | It could not tell whether an export cures or prevents. The first cause has a cure that the row left out |

**Two were right, six partly right and two wrong, so the target was missed.** The symptom was clear in all ten. What failed was the column "What it takes", where a row used a word of the code or gave a condition without its reason.

Those eight rows were rewritten, with 41 and six others that had the same faults (12, 24, 26, 31, 36 and 37). The page now says what a fallback and "before level 6" are, and the glossary has "crowd", "feature level" and the wider sense of "close". No fresh reader has tried the new rows.

The README also said that a server is 2.4 times as fast as tac_plus-ng, while the page on performance said 1.8. The README's figure was an earlier release's.

## Shortening the manual

The Markdown pages in `docs/` had 50,257 words by `wc -w`, against a target of 45,000. That count leaves out `openapi.yaml`, which has 8,400.

| What was cut | Words saved, about | Where it is now |
|---|--:|---|
| Figures of earlier builds and releases | 1,300 | [Figures on the way](figures-on-the-way-to-0.7.0.md), and [the details](details-that-left-the-manual.md) |
| The checkers' names for their excuses | 650 | [The excuses in full](c-the-excuses-in-full.md), which had them already |
| Thresholds and inner rules that change nothing a reader does | 2,500 | [The details](details-that-left-the-manual.md) |
| Steps for upgrades from old releases | 300 | Each release's checklist in the changelog |
| Repeats of another page or of `--help` | 900 | |

Trimming sentences gained almost nothing, since they were short already, and it is what had made the known issues hard to read. That page grew by 130 words.
