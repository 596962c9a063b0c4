# A group was never founded if `--found-with` used another name for a node

## Found by

An independent model tester (consensus), as a lead.

## Symptom

With `--found-with localhost:PORT` for a node with `--host 127.0.0.1`, every node ran, but the group never started and no log said why.

## Cause

The founder filed each answer under the node's own address, and waited for one under the listed address.

## Fix

The answer repeats the address to which the request was sent. The membership records the node's own address. Two names of one voter found nothing, and the founder logs that.

## Failed attempts

None.

## Cost

Two optional fields. With a node of an earlier release, the names must still be equal.

## Tests

`RaftBootstrapTest.AcceptsAliasOfPeerAddressUnlessItRepeatsNode`.
