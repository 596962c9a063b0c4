# A partial DNS answer prevented reconnection

## Found by

An independent model tester of the fixes for commands, repair and elections.

## Symptom

`consensus/partial_dns_failure_prevents_reconnection`: while only the A queries fail, a reset of the peer connections stops the group.

## Cause

`getaddrinfo` succeeded with the IPv6 addresses alone, which replaced the cached IPv4 addresses.

## Fix

If an answer lacks a cached address family, the resolver queries that family alone, and retains its addresses on `EAI_AGAIN`.
It does not retain a deleted record, whose address can belong to another node.

## Failed attempts

None.

## Cost

One more query in each refresh during such a failure. Not measured.

## Tests

`AddressResolverTest.RetainsMissingAddressFamilyOnlyAfterTemporaryFailure`, and the reproduction.
