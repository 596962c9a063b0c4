# restore omitted an archive after another voter had left it

## Found by

An independent model tester (operator's tools).

## Symptom

With that archive absent, `restore` exited with 0 and 1 of 10 archived payments.

## Cause

Only the successor file of a voter that had since returned named the archive, and such a file was ignored.

## Fix

If it has ignored such a file, `restore` reads the registry of the restored state, and requires the archive of each voter there. One successor file for each node, as first proposed, would not
suffice: the voter that writes it can put it into the absent archive. The chosen check also covers archives of release 0.4.0.

## Cost

That refusal comes only after the replay.

## Tests

`backup/restore_omits_archive_after_other_voter_returned`.
