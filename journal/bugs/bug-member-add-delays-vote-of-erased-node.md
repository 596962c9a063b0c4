# `member add` delays the vote of an erased node

- **Found by:** an independent model tester (operator).
- **Symptom:** After `member add`, an erased voter at its old address voted only after its seed, so one more failure stopped all commits. Release 0.4.0 has the bug.
- **Cause:** The command names no predecessor. The promotion then takes the voter at the same address, but the rule for a vote during the seed looked only at the named one.
- **Fix:** Both use `FindPredecessorId`.
- **Test:** `member_add_delays_vote_of_erased_node`.
