# A restart storm on many machines

## The question

Does `restart-storm.json` pass at the peak with 300 servers of half a core, and where does its time go? One machine cannot answer that, since it gives each server a tenth of a core. In 0.6.0 half of them opened after 7 s and the last after 16, and the drill failed. The aim is 2 s and 5 s.

We expect two waves of starts of about a second each. We also expect servers without snapshots to be last, since 150 of them fetch 3.3 GB from two members.
