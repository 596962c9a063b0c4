# The change stream

**Problem.** `log dump --follow` read 37,000 transfers/s, below the 40,000/s that a primary must sustain, so a follower would fall behind
until its index was purged. The profile was construction, copying and serialization of JSON documents.

| 384,000 transfers | Offline dump | Follower |
|---|---|---|
| A JSON document per line; the batch quoted again as a JSON string | 7.4 s | 10.5 s |
| Lines appended directly, with the library quoting only text that needs it; the batch sent as it is | 1.8 s | 2.8 s |

One run each. The two changes were measured together, but the offline column shows the first alone. The outputs are byte-identical.

The node formats the lines, not the command, because only it has the schema. Decoding every batch with the node's current schema lost the
name of a table that was dropped while the follower lagged, so the node now keeps each follower's schema between requests.

## The schema of earlier entries

The formatter started from the node's current catalog. Rows of a table that had since been dropped or truncated were printed as
`keyspace_N`, a dropped column vanished, and a renamed table had its later name, so two consumers could get different lines for one entry.

| Option | Result |
|---|---|
| Log the old definition with the DDL, and scan ahead for it | Stores nothing, but each new stream first reads the retained log, up to 4 GB. Not built |
| A ring of 65,536 retired keyspaces | Bounded, but two keyspaces can collide, and renames are not covered. Not built |
| A row for each replaced definition, keyed by the last published index | Chosen. A stream reads only the rows at or after its first index |

The DDL does not know its own log index when it writes the row. It does not need it: its exclusive lock has waited for every write to
the table, so the published index separates the two definitions. The rows are never deleted; each is one table definition.

## Moving the decoding to the command

Five defects had one cause or needed state that survives a change of node: a line larger than a peer message hung the stream, a purged
prepare was never printed, interrupted chunks got no `abort`, a removed node looked idle, and nothing compared histories. The guess
that only the node can have the schema was wrong: the command now reads the catalog and the open prepares once from a snapshot on the
node, and then reads plain entries, as a backup does. The offline dump and the follower share all decoding. Before the move, a follower read
137,000 to 153,000 transfers/s and the offline dump 203,000 to 355,000/s on four cores; it was not measured again.

## Naming the rows of a large transaction with DDL

Its chunks precede its catalog rows in the log.

| Option | Result |
|---|---|
| Hold the stream at the first chunk until the commit | Delays every small commit by the upload, up to half a minute. Not built |
| Print the chunks at the commit, by reading the log again | Fails where a resumed stream works today, because a prepare's chunks can be purged. Not built |
| A new record type before the chunks | Release 0.1.0 refuses it, and a stream that resumes between two chunks lacks it. Not built |
| The catalog rows in each chunk's unused gid field | Chosen. Each chunk is complete, and 0.1.0 ignores the field. Chunks grow to four times those rows, which bounds the overhead at a quarter |

The property test showed what else a replay needs: an identity for rows without a primary key, renames, and the value of an added column.

## Resuming in the right history

`--from-index 101` on a group that was restored to entry 80 and had reached 150 printed entries of another history. It also printed no `abort`
for chunks before the index.

| Option | Result |
|---|---|
| Pass the checksum of the preceding entry | A node that has purged exactly that entry cannot check it, which is the usual state of an idle group. Not built |
| Scan the log backward for open chunks | Up to a tenth of the volume, and misses purged chunks. Not built |
| An `abort` without an id at each new epoch | A new kind of line for existing consumers. Not built |
| A token with the checksum of the first entry to print, and the open large writes | Chosen. That entry must be retained anyway, and the command checks it without the node |

A bare index cannot be checked, so forked groups refuse it. Their certificate marks them, which needs no stored format.

## Idle consumers and purged entries

An idle group purged the entry of a current consumer's last token, and a node could not compare the history at a purged entry.

| Option | Result |
|---|---|
| A line without rows, whose token names the next index | A new kind of line, at times that differ between followers. Its check needs the checksum of a purged entry, and so a new manifest. Not built |
| The primary logs an entry at intervals | An idle group and its archive grow forever. Not built |
| A replicated retention hold | Reader credentials would write, and a departed consumer needs an expiry. Not built |
| The idle follower holds its entry in the memory of each node | Chosen. No line or stored format changes. A restart loses the hold, but also restarts the age of the segments |

With the hold, the entry before a running follower's next one is normally retained. So a node can refuse a follower whose history it cannot check,
and the checksum of the last purged entry, which covers purges by size, need only be in memory.
