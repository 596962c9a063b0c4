# A replaced node waits although the members' files are valid again

## Found by

An independent model tester (plans).

## Symptom

Every member had refused a reload, and the file was restored without another one. `fleet start` of a replaced machine did not finish.

## Cause

A member sends no settings while its last reload has failed.

## Fix

Open. The node's log names the cause, and `tallydb reload` on a member ends the wait. The member should send the texts that it has loaded.

## Cost

None.

## Tests

`access/replaced_node_waits_after_corrected_reload`, an expected failure.
