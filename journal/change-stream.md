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
