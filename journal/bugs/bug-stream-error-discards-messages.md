# An error of the stream discarded the commits before it

## Found by

A new test of another fix.

## Symptom

`test_publications_change_before_the_slot_is_confirmed` failed in 3 of 30 runs with "publication does not exist". The first guess, a confirmation that the previous stream stores late, is possible and is handled, but was not the cause.

## Cause

The receiver dropped its unfinished chunk at an error, and the applier its open batch. If the error repeats, those commits are never applied.

## Fix

Both are completed first. The test then passed 42 of 42 runs.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`test_commits_before_an_error_of_the_stream_are_applied`.
