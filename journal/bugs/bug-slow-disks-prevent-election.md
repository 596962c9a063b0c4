# Slow disks prevent an election

## Found by

An independent model tester (consensus).

## Symptom

With syncs of 1.8 s, a primary commits, but no successor is ever elected: `consensus/slow_shared_disk_prevents_election`.

## Cause

The candidate's retry delay had a fixed limit, and it dropped later votes. A voter answered pre-votes together with its vote,
which deposed the winner. The winner then exceeded `disk_timeout_ms`, because its first entry waits for a write of the Raft state,
which needs three syncs.

## Fix

A candidate also waits for twice the duration of its own vote's write, or of the last vote that arrived late. A node ignores
pre-votes while it writes its vote. Only timing changes, so the rules of the models are the same. A write of the Raft state gets
1.5 disk timeouts, and an entry gets the time of two more local writes.

## Failed attempts

The longer retry delay alone elected primaries that stepped down before their first commit.

## Cost

A split vote on slow disks takes longer to repeat. With fast disks nothing changes; not measured.

## Tests

`HandoverTest.VotersWithSlowDisksElectPrimary`, and the reproduction.
