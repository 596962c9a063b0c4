# Two voters that had lost their votes blocked each other

## Found by

An independent model tester (repaircheck). It was a regression of [an earlier fix](bug-log-discard-beside-old-disk.md), and in no release.

## Symptom

Two of five voters never served or voted again, although all five ran: `consensus/two_lost_votes_block_each_other`.

## Cause

The primary withheld the catch-up of a voter while another one had `has_lost_vote`, which only a catch-up clears.

## Fix

Several such voters catch up if the others form a majority. One of those remembers any later election, also beside an old disk among an even number of voters.
Every voter must confirm a round that began after the primary saw the present process of each voter, because the model treats a round as one step.

## Failed attempts

The model refutes the rule that half of the voters suffice (`weakened/half_of_voters_kept_their_votes`): two lost votes and an old disk hide a whole election among four.

## Cost

Four voters with two lost votes still need a forced group.

## Tests

The reproduction, and `safe/five_voters_damaged_twice` of `log_repair_model`.
