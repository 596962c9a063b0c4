# Release build and proxy batching: unfinished

The reverted commit "Draft the optimized release build and the batching of proxy channels" has both.

**`make release`.** apt provides RocksDB's source with private package lists. The instrumented Clang 19 build took 6 minutes with 10 jobs
on a loaded machine, about 50 CPU minutes. The training then failed at `ledger_uuid`, whose tables conflict with those of the other ledger workloads;
it needs `--reload`. The rest of the training and the ThinLTO stage have never run.

**Up to 64 new transactions of channels per poll** showed no gain. With `mix` through the proxy, one SQL thread, 1,000 connections and six shared cores,
the primary took 127 to 133 µs per commit, against 118 and 131 for release 0.3.0. The runs of 4 s had 7 to 28% steal, so they decide nothing.
