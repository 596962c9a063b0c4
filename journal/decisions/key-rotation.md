# Rotation of the group key

## Problem

`group.pem` gives full control and never expires. Up to release 0.3.0, the only replacement was `force-new-group`, with three new seeds.
The group id was a hash of the public key, and repositories, resume tokens and snapshots store it.

## Options

| Option | Verdict |
|---|---|
| Replicate the key in the log | Rejected: the log goes to archives, backups and readers, which would then have the full credentials |
| The old key signs the new one, and nodes accept that chain | Rejected: reader credentials are exactly such a chain, and a stolen key could sign too |
| A file copy and a reload on each machine, three times | No single command |
| Three steps by RPC: trust, present, distrust | Chosen |

Every holder completes a step before any begins the next, so any two can connect at all times. The command's own file is such a holder. So an interrupted
rotation needs no state but the new key, and `cluster start` works in between. A first design tried both keys at each node instead, and left the other commands without a working file.

The new certificate's common name stores the group id and a generation. A node refuses another key whose generation is not higher. Of two concurrent rotations to one
generation, at most one passes the second step, and so at most one reaches the third. If neither does, a new rotation completes.

An established connection outlives its key, so the third step closes those whose peer is no longer trusted. A handshake that began earlier is checked at its end.
That closes every link of the group once; three rotations under `mix` with 16 connections caused no retry and no unknown outcome.

## Limits

- The new key travels over a connection that the old key has authenticated. An eavesdropper with the old key learns nothing, but one who can intercept the connection does.
  No protocol can prevent that: the old key is a member's only secret, so a run with the member and a run with an interceptor that holds the key have the same messages. The manual says to exclude that machine first.
- The simulator has no TLS, so only `test_key_rotation.py` covers this.
