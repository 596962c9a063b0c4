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
