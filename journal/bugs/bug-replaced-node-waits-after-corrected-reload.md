# A replaced node waits although the members' files are valid again

## Found by

An independent model tester (plans).

## Symptom

Every member had refused a reload, and the file was restored without another one. `fleet start` of a replaced machine did not finish.

## Cause

A member sends no settings while its last reload has failed.

## Fix

A member keeps the texts of its files at its start and at each successful reload, and sends those after a failed one.

## Cost

None.

## Tests

`access/replaced_node_waits_after_corrected_reload`.
