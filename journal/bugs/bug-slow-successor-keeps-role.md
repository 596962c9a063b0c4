# A successor that becomes slow keeps the role for ten minutes

## Found by

A failing simulator seed, which was first taken for a mistake of the scenario (commit-path-reading.md).

## Symptom

Commits take up to 2 s although other voters are fast: `consensus/known_l20_slow_successor_keeps_role`.

## Cause

`HandoverPolicy` attributed any delay within 10 s of a handover to the load. One observation cannot tell that from a second faulty
node.

## Fix

The hold-down starts only when the delay has followed the role twice. The resignation has the optional field `is_first_handover`;
an earlier release omits or ignores it, and holds as before. Evidence for the predecessor grows at half the rate, so the second
handover prefers a third node.

The test `DelayThatFollowsTheRoleCausesOneHandover` required the bug: its scenario is this one. Its replacement requires a
hold-down of the whole ten minutes after the second handover, and another after the next one.

## Failed attempts

None.

## Cost

A delay that the load causes costs two handovers instead of one, and then one in ten minutes as before. A third node in a row that
becomes slow within 10 s of its election was still taken for overloaded, until [a later fix](bug-third-slow-primary-keeps-role.md). Its
measurements equal those of a load that slows every primary, so any higher count of handovers only moves the limit.

## Tests

`HandoverTest.SuccessorThatBecomesSlowHandsOverToThirdNode`,
`HandoverTest.DelayThatFollowsTheRoleTwiceCausesOneHandoverInTenMinutes`, the reproduction, and the simulator, which again
degrades a successor just after a handover.
