# A primary whose network limits packets

## Problem

On four separate machines, `transfer` from 3,000 connections reached 11,000 to 16,000 commits/s against a target of 40,000, with a third
of the primary's CPU idle. The machines' network is a tunnel with one thread per machine, and that thread was at 97 to 100% of a core.

All figures are from four 8-core virtual machines and three 4-core clients, 10,000,000 accounts. The hosts are shared: the same binary
gave 12,000 and 26,500 commits/s within ten minutes, so only neighbouring runs compare. Packets per transfer, from the primary's
per-socket counters (`ss -ti`), are the steadier figure.

## Where the packets go

| At the primary, per transfer | Packets | Bytes |
|---|---|---|
| Requests | 5.0 | 243 |
| Replies | 5.0 | 123 |
| Pure ACKs to and from clients | 0.2 to 0.8 | |
| Retransmissions | 0.01 to 0.12 | |
| Replication: entries, responses, heartbeats and their ACKs | 0.21 to 0.26 | 740 |

I had expected replication to matter. It has two thirds of the bytes but 2% of the packets, and the limit is in packets:
`transfer_pipelined` moves three times the bytes through the same thread. So I did not build compression of entries.

A server that only echoes (`socket_io_benchmark serve`) on the same 3,000 connections reached 69,900, 67,300 and 82,400 round trips/s, which
is 13,500 to 16,500 transfers/s. The TallyDB runs next to them gave 15,570, 15,881 and 15,622. The server was already at the network's limit, and
ten of its eleven packets are the protocol's.

## Attempts on direct connections

Commits/s in three rounds; each row is one change by itself.

| Change | Commits/s | Packets per transfer | Effect |
|---|---|---|---|
| None | 11,965; 20,732; 22,310 | 11.2; 10.5; 10.4 | |
| Commit groups of 5 ms instead of 1 ms | 24,563; 13,051; 23,560 | 10.3; 10.9; 10.4 | Replication falls to 0.15 to 0.21 packets; a commit takes up to 8 ms longer |
| `cubic` instead of `bbr` | 22,663; 23,724; 22,032 | 10.5; not sampled; 10.5 | None on packets |
| `busy_poll_us = 0` | 16,377; 19,584; 24,660 | 10.9; 10.7; 10.4 | The tunnel's thread waits for a core at most 2% of the time, with or without polling |
| `TCP_QUICKACK = 0` after a reply that waited for a commit | 15,890; 25,340; 25,136 | 10.5; not sampled; 10.4 | Halves the pure ACKs at 16,000/s (0.28 against 0.62), and changes nothing at 23,000/s |

Single runs, beside 15,570 and 15,881 for no change: three SQL threads that poll for 2 ms, so that the tunnel never wakes one, 15,362; delayed
ACKs on peer connections with commit notices after 20 ms, no change in replication packets (0.25).

The rounds seemed to favour every change over none, so I combined three (4 ms groups, `cubic`, `TCP_QUICKACK`) and alternated four pairs,
counting at the primary: 15,688, 17,759, 15,726 and 16,124 without; 16,699, 18,531, 14,984 and 14,128 with. That is no gain, and none was kept.

## Sharing packets between sessions

Only fewer than ten packets can raise the limit, and a client that waits for each reply has nothing to batch. Different sessions of one client
machine do.

| Design | Commits/s | Direct, in the nearest run | Packets per transfer | Limit |
|---|---|---|---|---|
| A relay on each client and on the primary, which reconnects over loopback | 18,843; 19,227 | 15,570 | | The primary's CPU: the relay takes 21%, and the SQL threads still pay for their sockets |
| A proxy on each client; the server reads the frames itself (kept) | 37,387; with TLS 46,815 | 15,881; 26,508 | 0.8 to 0.9 | The SQL threads, or the clients' CPU |
| The same with six SQL threads | 46,530; with TLS 47,495 | 26,508 | 1.0 to 1.1 | The clients' CPU |

The proxy is optional, and direct connections pay one branch for it. It costs the client machine a loopback round trip per statement, and it
does not shorten the round trip, so an exclusively locked row gains nothing. Choices within it:

- **Not a pool.** Sessions and logins stay end to end, so the proxy parses nothing and has no state that could give a wrong answer.
- **A window per channel.** With only TCP's flow control, one client that stops reading would stop all sessions of its connection,
  including the one whose lock the others wait for.
- **Channels stay on their connection's event loop.** Handing each message to another thread would cost the wake-ups that the design saves.
  The server therefore balances connections, not sessions.
- **The proxy answers `SSLRequest` itself.** libpq tries its next host only after 57P03 in answer to a startup packet, so an unreachable
  node must not fail earlier.

Not tried: kernel settings of the tunnel's device, such as receive packet steering. They are not part of the product.

## The final measurement

On c6a0c7f the proxy's median was 34,900 commits/s in 18 runs (25,767 to 42,226), against 16,300 direct, so the first runs above were from a
fast period: direct connections had reached 26,500 then. The ratio of about two held in both. The event loop's scheduling changed between the two
binaries, and I did not alternate them.

I guessed twice at the remaining limit. Six SQL threads with the 4-core clients gave 27,969, 35,630 and 35,027, with the clients 11 to 36% idle. Clients
with 8 cores did not help (the second row in `separate-machines-0.1.0.md`). Six threads with those gave 40,271, 37,952 and 30,125 beside 29,767, 42,226 and
25,767 for four, which is within the noise; the first two of these runs have no ledger check, because my script restarted the replicas too early. The primary is
then 20 to 30% idle, and its SQL threads need about 100 µs per transfer. A larger primary was not available.
