# Peer transport

## Problem

Every commit group crosses three connections and is answered on three. Nodes must authenticate each
other, and the question was whether to offer a plaintext mode for speed.

## Measurements

`group_tls_benchmark`: CPU time of sender and receiver for one message on loopback, plaintext and
TLS alternately, three runs, on the shared 32-core machine.

| Message | Plaintext (µs) | TLS 1.3, AES-128-GCM (µs) |
|---|---|---|
| 300 B | 11.4 to 11.6 | 15.3 to 15.4 |
| 16 kB | 11.9 to 12.9 | 33.6 to 34.6 |
| 64 kB | 16.9 to 17.1 | 126 to 133 |
| 1 MB | 232 to 242 | 2073 to 2184 |

I expected the cipher to dominate. Above 16 kB about half of the cost is probably system calls,
because OpenSSL writes each record separately; that split is an estimate from the 300 B row.

## Decision

Always TLS. At a few hundred bytes of log per transfer, three replicas cost the whole group about
2 µs per transfer, against a budget of about 200 µs including the client. That does not justify a
second, unauthenticated mode, or batching records through a memory BIO.

`Send` writes on the caller's thread, which saves a thread wake-up per commit group. Frames above
64 KiB go to the transport's thread, because the caller holds the Raft mutex.

## Commit notices

An idle replica learns the commit index from a notice 2 ms after the commit. At first the notice
went out 2 ms after the *first* unreported commit, so a busy primary sent it all the time. Now each
commit postpones it. CPU time of the transport and timer threads of four nodes on one 8-core virtual
machine, 10 s at 10,000 transfers/s, alternating: 4.39, 4.40 and 4.37 s before; 4.09, 4.22 and 3.93 s
after. Latency did not change beyond the noise.

A profile of the transport threads at that rate shows about 40% in thread wake-ups and 14% in the
TCP acknowledgements that one-directional connections cannot piggyback. Responses on the request's
connection would save the latter, under 1% of a node's CPU, so I did not build that.
