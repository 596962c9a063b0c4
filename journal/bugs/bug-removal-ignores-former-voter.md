# `member remove` exits with 0 without the tolerance of an old disk

## Found by

An independent model tester (membership).

## Symptom

The removal of a stopped voter of three exited with 0, while `status` reported no tolerance (`consensus/removal_without_tolerance_exits_with_zero`).

## Cause

An [earlier fix](bug-former-voter-and-old-disk.md) gave this risk the status code of a former only voter, which the command ignores.

## Fix

`has_only_voter_copy_risk` is false while the membership has `former_voter_sets`.

## Failed attempts

None.

## Cost

Such a removal or demotion waits for `--timeout` and exits with 1, although it has taken effect. So does that of a running voter of three which
stalls during the change.

## Tests

The reproduction. Tests that remove a running voter for another purpose use `remove_node`, which accepts exactly that error, because a saturated
machine can stall the voter.
