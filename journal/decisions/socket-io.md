# Socket I/O: epoll or io_uring

**Problem.** A transfer is five round trips, and the design estimate put sockets at 50 µs of server CPU per transfer, more than
all other work together. io_uring batches system calls, so it looked like the way to cut that.

**Method.** `socket_io_benchmark` echoes 80-byte messages on 3,000 loopback connections and reports the server threads' CPU time
per round trip. The epoll variant makes the calls of the real server: one `recv` and one `send` per edge-triggered event. The io_uring
variant uses everything that should help: registered files, multishot receives into a provided buffer ring, sends without
completions, `DEFER_TASKRUN`, and one system call per batch. 32-core AMD EPYC virtual machine, Linux 7.3, with compilers running on
10 to 20 other cores, so rates are noisy and CPU time is the figure to read. Runs alternate.

| Connections, server and client threads | epoll, µs per round trip | io_uring |
|---|---|---|
| 3,000, 4 and 8 | 16.7, 16.6, 16.2 | 17.1, 16.8, 16.1 |
| 3,000, 8 and 4 | 17.2, 17.8, 17.6 | 16.9, 16.4, 15.5 |
| 1, 1 and 1 | 11.9 | 13.1 |

**Result.** No gain when the server is the bottleneck, and 1 to 12% when it is not. The guess was wrong: the profile is flat, with
system call entry at 1.3% and descriptor look-up at 2.2%. The time is the TCP stack of both directions (on loopback, `send` also runs
the receiver's half) missing the cache on 6,000 sockets, and the peer's wake-up (10%).

Also tried: `reno` instead of the machine's default `bbr` on the listener, because two BBR functions were in the profile. Four
alternating runs gave 14.4, 14.5, 13.8, 14.2 µs with `bbr` and 14.9, 13.6, 13.6, 13.8 µs with `reno`: within the noise.

**Decision.** epoll. It costs the same, works with OpenSSL's socket calls, and is available in containers that block io_uring. The
io_uring variant stays in the benchmark. What does reduce the cost is fewer round trips: pipelining.

# The cost of TLS

One node with three SQL threads and `tallydb bench` (`transfer`, 1,000,000 accounts, 1,000 connections) on an otherwise idle 8-core
virtual machine; three alternating runs of 6 s. The figure is the SQL threads' CPU time per transfer.

| Variant | µs per transfer | Transfers/s |
|---|---|---|
| Plaintext | 140, 145, 133 | 21,400, 21,000, 23,200 |
| TLS, reading until `SSL_read` would block | 204, 205, 183 | 15,300, 15,000, 16,700 |
| TLS, stopping after a short socket read (kept) | 189, 182, 185 | 16,500, 17,300, 16,800 |
| The same with AES-128 and without `SSL_MODE_RELEASE_BUFFERS` | 185, 172, 198 | 16,300, 17,600, 15,600 |

OpenSSL does not say whether its last read emptied the socket, so an edge-triggered reader pays a second `recv` per round trip. A BIO
callback now records it, which gained 6% on average. Keeping the record buffers gained nothing measurable and costs 33 KiB per
connection, so they are still released. With 3,000 connections and 16 SQL threads the remaining cost was about 19 µs per round trip
(`docs/deployment.md`). A profile with 3,000 connections put 15% of the node's time in libssl and libcrypto, spread evenly, with trivial accessors such as
`SSL_get_rbio` near the top: cache misses on each connection's OpenSSL objects, not encryption. Kernel TLS was not tried.

# GnuTLS instead of OpenSSL

**Problem.** In a profile of `mix` over TLS at full size, libssl and libcrypto took 15.7% of the samples of all four nodes and the client.

An earlier trial compared the options in a server that only answers, with 3,000 connections. The figures are its CPU time per round trip,
as medians of five runs.

| Variant | User µs | Total µs | |
|---|--:|--:|---|
| Plaintext | 0.5 | 13.0 | The limit |
| OpenSSL 3.0 | 7.3 | 21.6 | |
| With another cipher, retained buffers or a library context per thread | 7.0 to 8.2 | 21.8 to 22.9 | No gain |
| With a shared BIO, huge pages and prefetching | 5.3 | 18.4 | More code for less gain than the next |
| **GnuTLS** | 4.4 | 18.0 | Chosen |
| BoringSSL; wolfSSL | 3.2; 7.7 | 17.2; 21.5 | Debian has only an old snapshot; no security support |
| An own record layer | 2.1 | 15.8 | 440 lines of security-critical code |

**Result** in the real server, with nothing else changed in it:

| | OpenSSL | GnuTLS |
|---|--:|--:|
| Share of the TLS libraries in that profile (with huge pages in the second run) | 15.7% | 7.7% |
| SQL threads, µs per transfer with stock pgbench; plaintext takes 125 and 126 | 183, 200, 185 | 163, 166, 163 |
| Server CPU that TLS adds to 3,000 logins, seconds | 10.4, 10.2 | 1.3, 1.4 |
| The same for `tallydb bench` | 13.0, 12.3 | 1.7, 1.6 |
| Peak server memory that TLS adds to a connection, kB | 48, 50 | 20, 21 |

The pgbench row is `transfer_uniform` with 400 connections, on two single nodes that ran side by side on a loaded machine. The login rows
include the choice of the group: the server now selects X25519 whenever the client supports it, even at the cost of another round trip. In
the earlier trial an OpenSSL login took 0.7 to 1.0 ms with X25519, and 4.3 to 5.2 ms with P-384. P-384 stays in the default `tls_groups`,
so that a client that has nothing else still connects.

**Design.** Peer connections use GnuTLS too, so that there is one implementation. `TlsSession` makes the system calls itself:

- GnuTLS requests a record's header and body separately. One `recv` into a per-thread buffer serves both.
- It is not told of the end of the input, after which it would refuse to send the last replies.
- It never sees a full socket. The session keeps the unsent rest of one record, so a key update cannot fall into a partial write.

TLS still adds 38 µs to a transfer in the server, where it added about 60.
