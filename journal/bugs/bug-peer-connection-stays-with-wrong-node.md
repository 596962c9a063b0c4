# A peer connection stays with the node that has a name's former address

## Found by

An independent model tester (consensus).

## Symptom

After two nodes exchange their IP addresses, the group stays down although DNS is correct:
`consensus/peer_connection_stays_with_wrong_node`.

## Cause

A name was resolved only for a new connection, and the wrong node accepts the connection and keeps it open.

## Fix

The transport resolves each name with an open connection once a second, and closes a connection whose address the answer lacks. A
failed query changes nothing.

## Failed attempts

Closing without a probe of the new address [stopped healthy groups](bug-partial-dns-failure-stops-group.md).
Comparing the name with the address that the server states was rejected, because commands and joining nodes may use another
name of a node.

## Cost

One DNS query per second and peer name. A name must resolve to all of its node's addresses that are in use.

## Tests

`TcpTransportTest.ReplacesOpenConnectionAfterNameResolvesToAnotherAddress`, and the reproduction.
