# Automatic membership changes admitted removed nodes and kept others out

## Found by

Independent model testers (consensus, history).

## Symptom

| Reproduction | Result |
|---|---|
| `history/erased_replacement_stays_non_voter` | An erased voter returned as a non-voter, so one more failure stopped the group |
| `consensus/removed_joining_node_returns` | A node that was removed before it had caught up became a fifth voter |
| `consensus/abandoned_replacement_adds_fifth_voter` | Both successors of one voter became voters |
| `consensus/address_change_removes_non_voter` | A stopped non-voter was removed when a voter moved to its address |

Five voters tolerate no old disk.

## Cause

The primary inferred the operator's intent from a join request and from addresses. The membership recorded neither removals nor moves, and the
request's role comes from `is_voter`, which no member command updates.

## Fix

- A new id at a member's address inherits that member's role, and its pending replacement. So an erased, demoted voter no longer becomes a fifth one either.
  If the voter turns out to have moved, its successor becomes a non-voter. `member replace` for such a node waits for the automatic replacement.
- The membership lists the last 64 ids that the operator has removed or replaced. The primary ignores their join requests until `member add`.
- A replacement makes the other successors of the same voter non-voters, and a command that waits for one of them fails.
- A member is marked when another one moves to its address, and is then not removed.

## Failed attempts

None was built. Setting `has_joined` at the first contact misses a node that is removed before any contact, and strands one whose admission is never committed.

## Cost

Two optional fields, and at most 515 bytes in a membership entry. A primary of an earlier release drops them, and has the old behavior.
A new node at the address of a member needs `member add` to get another role. An explicit replacement at the same address waits one election timeout.

## Tests

In `MembershipChangeTest`: `ErasedNodeInheritsRoleOfMemberAtItsAddress`, `ErasedSuccessorContinuesReplacement`, `NodeRemovedBeforeCatchUpJoinsOnlyOnRequest`,
`OnlyOneOfSeveralSuccessorsBecomesVoter`, `NodeAtFormerAddressOfMovedVoterDoesNotReplaceIt`, `NonVoterStaysMemberAfterVoterMovesToItsAddress`. The reproductions.
