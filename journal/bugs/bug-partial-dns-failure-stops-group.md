# A partial DNS failure stops a healthy group

## Found by

An independent model tester of the fixes for primary health and elections.

## Symptom

If only the A queries of dual-stack peer names fail, the group loses its primary: `consensus/partial_dns_failure_stops_group`. No
release had this bug.

## Cause

`getaddrinfo` succeeds with the IPv6 addresses alone. The periodic name check trusted that answer and closed every working
connection.

## Fix

A probe connection must first authenticate at an address of the new answer.

## Failed attempts

None.

## Cost

An outdated connection is replaced one second later. New connections needed [another fix](bug-partial-dns-answer-prevents-reconnection.md).

## Tests

`TcpTransportTest.KeepsOpenConnectionWhileNameResolvesToUnreachableAddress`, and the reproduction.
