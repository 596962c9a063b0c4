# A test damaged a file that a compaction had already read

## Found by

CI: `test_sample_of_the_files_of_a_node` saw no seed within 60 s of a flipped bit in the primary's largest table file.

## Cause

The test was wrong. Its setup syncs the engine every 500 ms, so a slower machine makes more level 0 files. In 10 of 29 runs on three overloaded cores,
the compaction of eight files ran during the step before the flip. If it has read the largest file by then, it deletes the damage, and no seed is due.
The failed run had damaged file 32, and such inputs had the numbers 30 to 33. Its server log was not kept.

A delay in the sync of the compaction's output reproduces this in four of four runs. The damaged file is deleted, no seed follows, and every row,
`tallydb compare` and `tallydb verify` are right.

## Fix

The test still flips the bit at the same moment, and still requires a seed within 60 s. If a compaction deletes the file before the node has detected damage,
the test checks the rows of all nodes and damages the compaction's output, once.
