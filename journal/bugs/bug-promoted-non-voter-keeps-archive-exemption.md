# restore omitted the archive of a promoted non-voter

## Found by

An independent model tester (operator's tools).

## Symptom

`restore` of the first repository exited with 0 and 1 of 10 archived payments.

## Cause

The first archive of a non-voter is reachable although another repository omits it. The row stayed so after the promotion.

## Fix

From group format 5 the row stores the exemption. It lapses with the vote, and voters write successor files for such a row as soon as they can. A row of release 0.4.0 has no such mark; only [the search for later commits](../decisions/later-commit-search.md) covers it.

## Cost

After its promotion, such a node waits like any new voter if no repository names its archive yet.

## Tests

`backup/restore_omits_archive_of_promoted_non_voter`.
