# Storms of 300 and 1,000 servers

## The questions

1. With [a neighbour's snapshots](a-neighbours-snapshots.md), does `restart-storm.json` pass at the peak with 300 servers of half a core? How soon do they open, against an aim of 2 s for half and 5 s for the last? And how many cores does the west's share of the peak take on them?
2. With 1,000 such servers, do an import of 45,000 devices and a million marks deny nothing, lose no lease and change no leader? Does the storm pass when its heal brings 20,000 marks?

One machine cannot answer either, since it gives each server a tenth of a core or less.
A miniature with four servers on two CPUs opened two of them after 1.7 to 1.9 s, and the last after 3.4 to 3.9. We expect a third more on machines whose traffic passes through tunnels.
