# A member command selects the wrong node

## Found by

An independent model tester (membership).

## Symptom

After a voter had moved to the address of a stopped non-voter, `member remove` with that address removed the voter, and `member add` timed out
(`consensus/shared_address_selects_running_voter`). `member replace` of a node by itself exited with 0 (`consensus/replace_reports_success_for_own_address`).

## Cause

The commands took any two members at one address, and any predecessor with the id of the target, for an erased node and its successor.

## Fix

The report of a member has `is_address_reassigned`. `SelectMember` refuses such an address, and `WaitForMember` ignores such a member.
`member replace` refuses the id of its target.

## Failed attempts

None. The address of the target is still accepted, and reported as "a voter": it also describes an erased node that has just replaced its old identity.

## Cost

One more field in `status --json`.

## Tests

`AdminTargetTest.SelectMemberRefusesAddressThatAnotherMemberHasTaken` and both reproductions.
