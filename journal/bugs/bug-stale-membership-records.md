# Membership records outlive their reason

## Found by

An independent model tester (membership).

## Symptom

| Reproduction in `consensus/` | Result |
|---|---|
| `corrected_address_removes_healthy_voter` | A new non-voter replaced a running voter whose address it had advertised by mistake |
| `old_disk_of_readmitted_machine_stays_out` | An old disk from before a removal and a readmission never rejoined |
| `successor_of_removed_voter_becomes_fifth` | An abandoned `member replace` added a fifth voter |
| `stale_reassignment_flag_breaks_erasure` | An erased voter returned as a non-voter |

An [earlier fix](bug-members-return-or-stay-out.md) caused the first two.

## Cause

`predecessor_id`, `removed_ids` and `is_address_reassigned` stayed set after the change that made them obsolete.

## Fix

A successor becomes a non-voter when it leaves the address of its predecessor, or when a predecessor at another address is removed or demoted.
The admission of a member deletes the removal records of its address. Every change clears the flag of a member whose address is unique.

## Failed attempts

None.

## Cost

An erased voter that also moves before it votes needs `member replace`. A node that was removed before it caught up can join again once another has
been admitted at its address. One optional membership field. Speed: not measured.

## Tests

The reproductions, and in `MembershipChangeTest`: `JoiningNodeThatLeavesAddressOfVoterDoesNotReplaceIt`, `RemovalOfPredecessorCancelsReplacement`,
`OldDiskOfRemovedIdentityRejoinsAfterReadmissionOfItsAddress` and `ErasedVoterKeepsRoleAfterRemovalOfMemberThatMovedToItsAddress`.
