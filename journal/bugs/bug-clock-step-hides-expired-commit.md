# A clock step hid an expired commit from `fleet reconcile`

## Found by

An independent model tester (payments).

## Symptom

After a backward clock step, `--after-restore` rolled back a branch of a committed payment.

## Cause

The bound of the deleted outcomes took the minimum of the decision's time and the deletion's time. After a step, either can precede the other branch's prepare.

## Fix

A decision's time is at least its prepare's time plus the monotonic time since then. An outcome is not deleted before the clock has reached that time,
so the bound takes it unchanged.

## Failed attempts

None was built. The prepare's time alone misses a branch that was prepared later. A deletion with a future bound would make every new prepare too old.

## Cost

Outcomes from a clock that was ahead stay until their time. Only the margin covers a clock that steps forward before the other branch's prepare and back before
the commit, or the time between two prepares if both a new epoch and a backward step precede the commit.

## Tests

`payments/clock_step_hides_expired_commit`.
