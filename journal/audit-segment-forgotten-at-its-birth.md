# A new segment was forgotten on a slow disk

**Found by** a model tester of the cluster under load. While syncs took up to 2 s, four members logged that a segment had been moved or damaged, though none had. No record was lost.

A segment enters the catalogue before its file is made. We found by reading that repair can ask for it in between, and takes the missing file for one that has left. The segment's next write then fails, as it did there.
A segment with no pages now gives nothing, without opening its file. `SegmentsTest.aSegmentThatIsAskedForBeforeItsFileIsMadeIsNotForgotten` shows it. The run that first showed it was not repeated.
