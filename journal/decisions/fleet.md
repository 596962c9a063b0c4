# Running a fleet

## Founding groups without a coordinator

**Problem.** Each machine runs one command, in any order, and the same command must restore a machine whose disk is empty. The two cases
look alike from that machine, but must differ: a new group needs founding members, and an erased founder must not vote again.

| Option | Why not, or why |
|---|---|
| The first node of each group founds it alone, and the others join | If that node is erased while it cannot reach the others, it founds a second group with the same credentials |
| Found unless a peer answers | The same, with every node |
| An explicit `--create`, with node ids derived from the group's key and the address | The first design. Founders need no contact, but the flag on an erased machine that reaches no peer brought back the old identity with an empty disk |
| Keep those ids, and let a founder vote only after it has seen the others empty or has caught up | The erased node has also forgotten its votes, so with three voters it can confirm a deposed primary |
| A handshake in the `fleet` command | The first machine would have to run last, or wait |
| Random ids. The first node asks all others, and appends the founding entry once each has reported an empty log to this process | Chosen (`raft_founder.h`). It is part of the state machine, so the simulator runs it, with erased founders. The price is that all machines must be up once |

## The first 1,000-node run found two client faults

The setup is in [fleet-0.1.0.md](../measurements/fleet-0.1.0.md). The first power-loss run lost nothing (1,678,162 transfers and 27,571 payments checked), but:

- Eight of the 20 example orchestrators hung until they were restarted, each leaving a prepare open in the other group. `ss` showed a
  connection to a machine that had lost power, with its keepalive due in two hours.
- Three groups paused for 40 to 60 s, and the benchmark could compare only two or three nodes in 76 groups. The node logs of two of these
  groups showed a primary about as soon as a majority was up. The client's monitor was still waiting on a connection from before that
  node's restart.

Both have one cause: a machine acknowledges a request at the TCP level, loses power, and never sends anything again. Tests on one machine
cannot show this, because the kernel resets the connections of a killed process. Both clients now use keepalives, the manual's connection
string has them, and the server uses `TCP_USER_TIMEOUT` for the opposite direction. The second run had the same faults on the same machines,
and no pause above 1.8 s in a group that kept its majority.

## Throughput of a saturated small machine

A two-core machine with 15 nodes committed only 260 to 430 transfers/s. I suspected the event loops' busy polling. The profile did not
show it: it was flat, at 35,000 context switches/s, with 17% stolen time, 19% in the network tunnel and 17% in the SQL threads. With eight
connections per group, commit groups are probably too small to share their syncs and thread wake-ups. This was not tuned.

## Scaling looked worse at 60 groups than at 250

The first measurement gave 78% of linear at 60 groups and 89% at 250, against a target of 80%. A cost that grows with the fleet cannot be
larger at 60 groups than at 250, and each size had run on different machines, so I suspected the method and looked for both.

**The product.** A node connects only to its three peers, and heartbeats are per group. Measured per machine at 15, 60 and 250 groups:
689, 689 and 681 connections; 16,300, 15,200 and 15,700 packets/s; 17, 16 and 17% of the CPU in the tunnel. Nothing grows, so I changed nothing.

**The method.** 17 disjoint sets of four machines gave 1,056 to 1,424 commits/s for the same 15 groups, so a baseline from a few sets can be
15% off in either direction. The primaries were also wherever the elections had put them. With all 17 sets as the baseline, the primaries spread
with `tallydb promote`, and the sizes alternating, the ratios are 89% and 94% ([fleet-0.1.0.md](../measurements/fleet-0.1.0.md#scaling)). I did not separate these changes. The four fleets of 60 groups
reached 73.8 per group one at a time and 77.8 when loaded together, which shows that about 5% is still noise. Another benchmark of mine ran on seven other machines during
part of this measurement.
