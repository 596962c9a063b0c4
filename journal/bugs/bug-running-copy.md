# A running copy of a voter counts beside its original

## Found by

A reading of `address_book.h`; an independent model tester (consensus) reproduced it.

## Symptom

With a copy of a replica at another address and one partition, three voters committed two histories, and the primary of four answered a
stale read (`consensus/known_a7_running_copy_counts_as_replica`).

## Cause

A member counted at any address after one election timeout of silence, and replicas are always silent toward each other.

## Fix

A voter counts alone only at the address that every membership in effect records. Elsewhere it counts only for what every voter has
confirmed (`Quorum::DiscountMovedVoters`), in elections, commits, leases and reads. So a majority of the other voters commits a new address,
and a group whose nodes have all moved still records them once all run.

## Failed attempts

Counting a moved voter whenever the unmoved ones intersect every majority would keep more availability with four voters. It was rejected
before it was built: the original could still confirm a stale read.

## Cost

Until its address is committed, a moved voter is as one that is down. Moving one of three or four voters while another is down stops writes
until either returns; `status` says so. The rule holds only on candidates and primaries of 0.3.0. Speed was not measured.

## Tests

`NodeCopyTest.RunningCopy*`, the `node_copies` model, and the reproduction.
