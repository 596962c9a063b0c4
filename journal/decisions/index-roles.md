# The role of an index's functions

**Problem.** Every write runs the functions of an index as the table's owner. A partition gets its indexes from the owner of the partitioned table, who can replace the functions. Independent
model testers gained the privileges of a partition's owner through `DETACH PARTITION`, `OWNER TO` and `REVOKE`.

| Option | Result |
|---|---|
| Run as the owner of the function | Not built. It needs no stored field, but changes the privileges and the usable schemas of every existing index on another role's function |
| Give a detached partition to the parent's owner | Not built. An administrator can detach a partition to take it from that role |
| Always run as the parent's owner | Not built. The partition's owner can add an overload or an index, and would gain that role's privileges |
| Store the role in the table | Not built. Later indexes would get it too, and so would those of a second parent |
| Store it in the index, and run with the privileges that all defining roles share. Chosen | If neither of two roles has the other's privileges, only those of `PUBLIC` remain |

`kPublicRoleId` cannot be that role: it equals `kNoObjectId`, which selects the session's role. So an unused id stands for it.

A binding resolved its names as the table's owner, while the writers of a partition resolved them as the parent's owner. A schema that only one could use gave other keys than the
digests described. Both now use `SelectIndexRoleId`.

The first version also computed the digests for that role. An index of release 0.4.0 with an `EXCEPTION` clause or dynamic SQL then refused writes until `REINDEX`
(`upgrade/partition_index_role_changes_binding`). A digest therefore stays that of the table's owner, and changes only where the other role has other privileges that a function can catch.
Dynamic SQL can reach every object, so such an index still needs `REINDEX` if only the partition's owner can use one of them: its keys can have depended on that.

## What cannot be decided

Run 1: under release 0.4.0, a superuser detaches its partition, whose index calls an ordinary role's function. Run 2: the superuser creates that table and that index itself, and so trusts the function.
Both leave equal catalog rows, and the index of run 2 must keep its owner's privileges. The restore of a dump executes run 2.
