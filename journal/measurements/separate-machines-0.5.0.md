# Where the time goes on separate machines

## Questions

On one machine, four nodes and the client share cores and a disk, and the round trip is under 0.1 ms. These need a machine for each node:

1. With a round trip of 2 ms, `ledger_function` at 40,000/s has a median of 14 ms and a limit of about 5 ms. Where is the rest? One group answers this.
2. Why does a new primary stay below that rate after a power loss, and why does a seed beside the load reach only 55 MB/s? One group again.
3. With the customer's 60 groups, how far are the slowest groups from the median one, and why?
