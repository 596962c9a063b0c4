# A node that reached only replicas could not report its address

## Found by

An independent model tester (consensus).

## Symptom

A voter that moved while the later primary joined stayed down, and a removed one kept answering from its old state (`consensus/node_cannot_reach_unknown_primary`).
A new node whose address was corrected never joined through a replica (`consensus/joining_node_cannot_change_address`).

## Cause

A replica dropped membership queries. It forwarded join requests, but the primary ignored the addresses in those of a known id.

## Fix

A replica answers a query with the primary's address, to which the node sends its next one. The primary takes the addresses from the join request of a member
that does not vote, after the same silence at the old address as for any other move.

## Failed attempts

None was built. A forwarded query would bypass the check of the sender's address, which detects a running copy.

## Cost

One new message, sent only to nodes that know it. The redirection takes one more election timeout.

## Tests

`MembershipChangeTest.MovedAndRemovedNodesReachPrimaryThatIsNotInTheirLog` and `ForwardedJoinRequestCorrectsUnreachableAddress`; the reproductions.
