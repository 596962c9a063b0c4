# No first failover while DNS failed

## Found by

An independent model tester of the fixes for commands, repair and elections.

## Symptom

`consensus/dns_failure_prevents_first_failover`: three healthy voters of four elect no primary.

## Cause

A name was resolved only for a connection, so a replica had no cached addresses of the other replicas.

## Fix

`AddressPrefetcher` resolves every other member's name each second.

## Failed attempts

None.

## Cost

One thread, and one lookup per second for each member with a host name. Speed was not measured. A node that starts while DNS fails has no cached addresses.

## Tests

`TcpTransportTest.ConnectsToPrefetchedAddressWhileDnsFails`, and the reproduction.
