# A change of publications hid a restored source

## Found by

An independent model tester (migration).

## Symptom

Until the next commit after `ADD PUBLICATION`, a source that returned to a volume snapshot was followed without an error.

## Cause

The statement discarded the anchor, because other publications select other commits.

## Fix

From group format 5, it keeps the anchor with its publications. While the slot is behind that position, a worker first reads the stream of those publications. Rejected: the new publications cannot be read from before their creation, and a slot that has moved back is normal after a restart of PostgreSQL.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`publication_change_hides_restored_source.py`, `test_publications_change_before_the_slot_is_confirmed`.
