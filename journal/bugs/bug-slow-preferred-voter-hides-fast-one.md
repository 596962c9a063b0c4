# A slow preferred voter prevents the handover to a healthy one

## Found by

An independent model tester of the fixes for primary health and elections.

## Symptom

With two preferred voters, neither gets the role: `consensus/slow_preferred_voter_hides_fast_one`. No release had this bug.

## Cause

`PreferredPrimaryMonitor` selected the first preferred voter, and tested its delay only afterwards.

## Fix

It counts the healthy polls of each preferred voter separately.

## Failed attempts

None.

## Cost

None known.

## Tests

`test_healthy_preferred_voter_gets_the_role_although_an_earlier_one_is_slow`, and the reproduction.
