# K48: a catch-up took one round trip for each page

**Found by** a model reader of this journal, from [the storms at full size](the-storms-at-full-size.md). A simulation then showed it with 8 MiB of deltas over a slow link.

A healed region has one lease of 6 s in which to fetch the marks that it knows it lacks. Its witness asked for 256 KiB, committed that, and only then asked for more.
At a round trip of 380 ms that is 4 MiB in the 6 s, however fast the link is.

**The fix.** `ReadAhead` keeps five more pages under way. Servers did that for images already, and witnesses now do too. For deltas it guesses where the next pages begin from the length of the last.
A mirror skips an overlap, and a gap is fetched in its turn. Larger pages would have needed a new level, and would hold up logins behind large log entries.

**The cost** is about an eighth more bytes in a long catch-up, and more if the deltas' sizes vary widely. It works at every level.

**What is left.** A catch-up that needs over 6 s at the link's or the disk's full speed still lets leases lapse. The region then cannot tell a good shell from one whose mark is still on its way, and P6 demands that it deny the second.
Sending marks ahead of inventory would shorten that, but a mirror would no longer be a view that the directory ever had. It was not tried. Nor was the switch of a change that moves hundreds of thousands of devices, which is still done in one step.

**The tests** are `CatchUpTest`, and `DownloadTest.pagesOfAnyLengthsAreFetchedAheadAndInUnderHalfTheRoundTrips`.
