# The role of an index's functions

**Problem.** Every write runs the functions of an index as the table's owner. A partition gets its indexes from the owner of the partitioned table, who can replace the functions. Independent
model testers gained the privileges of a partition's owner through `CREATE TABLE ... PARTITION OF`, `DETACH PARTITION`, `OWNER TO`, `REVOKE` and `LIKE`.

**Rule.** The functions always run as the owner of their table, as in release 0.4.0. A table can get such an index only from a table whose owner has all privileges of its own owner.

- `CheckPartitionOwner` precedes each evaluation, so no sequence of DDL avoids it. `DETACH PARTITION` and `LIKE` check the rule too, because they remove the relation between the tables.
- A transaction that would violate it fails, so that no DDL on tables stops the writes. A `REVOKE` of a membership must take effect, so it stops them instead.
- A new partition gets the owner of its partitioned table, so that an administrator's maintenance job keeps working.
- `OWNER TO` on a partitioned table includes such partitions. Refusing it broke a script that changes one table in each transaction (`test_function_index_migrations.py`).
- Only `OWNER TO` changes the role. If the keys can depend on the role, it compares the stored keys with those of the new owner. A list of the relevant privileges had missed columns and policies.
- Existing rows need not reach a callee, so under an `EXCEPTION` clause the new owner also needs the old one's privileges on the named functions and tables.
- Both checks run at the commit, so that the transaction can still grant privileges, and before each rebuild, which discards the old owner's keys.

## Failed attempts

Each one ran the functions as another role than the table's owner. That changes the keys of existing indexes, and every statement that changes the selected role needs another patch.

| Attempt | How a tester broke it |
|---|---|
| 1. Run as the parent's owner if the partition's owner has that role's privileges | `OWNER TO` on the parent selected the partition's owner again. The binding resolved names as another role than the writers |
| 2. `OWNER TO` needs the ownership of each partition | `REVOKE` and `DETACH PARTITION` had the same effect |
| 3. Store the role in the index, and run as an unused id, with the privileges of `PUBLIC`, between unrelated owners | `current_user` was the writer's name. A function lost privileges that both owners had, and an `EXCEPTION` clause or a policy turned that into other keys. `LIKE` stored no role before the finalization |
| 4. Add the difference between the two roles' privileges to the digest | It missed column privileges and policies, and release 0.4.0 refused writes with that digest |

| Not built | Reason |
|---|---|
| Run as the owner of the function | Changes the privileges and the usable schemas of every existing index on another role's function |
| Always run as the parent's owner | The partition's owner can add an overload or an index, and would gain that role's privileges |
| Check each privilege for both owners | `current_user` and policies have no intersection |
| Keep the behavior of 0.4.0 until the finalization | Leaves the access hole open |

## Cost

A partition that release 0.4.0 has left with a more privileged or unrelated owner refuses writes until `OWNER TO`; the upgrade guide has a query for them. A dump of it fails to restore that index.
`ATTACH PARTITION` and `LIKE` by a more privileged role need `OWNER TO` or `SET ROLE` first. No format changes. Each evaluation in a partition has one catalog lookup, as with attempt 1.

## What cannot be decided

Run 1: under release 0.4.0, a superuser detaches its partition, whose index calls an ordinary role's function. Run 2: the superuser creates that table and that index itself, and so trusts the function.
Both leave equal catalog rows, and the index of run 2 must keep its owner's privileges. The role then replaces the function by one that reads a table of the superuser: an attack in run 1, and maintenance in run 2.
So every rule that stops run 1 refuses a program that release 0.4.0 and PostgreSQL accept.

### The guard that was removed

Commit 3e64e6a0 marked each index that `CREATE INDEX` defined at format 5. For an unmarked one, DDL that changed its code needed a member of the table's owner. Within 40 minutes, an independent model tester found:

- Seven bypasses: `TRUNCATE` after an overload, an index on only a domain, an uncommitted overload, a temporary domain, a policy, DDL in a routine during a superuser's write, and an empty table of format 3.
  Triggers, defaults and checks of a table that the function writes were further leads. The role needs only one, and six of them need nobody else.
- 42501 for `REVOKE` and `ADD VALUE`, and 111 ms instead of 10 ms for each unrelated DDL statement beside 1,000 partitions.

These replacements were analyzed, not built:

| Rule | Reason against it |
|---|---|
| Run an unmarked index as the owner of its code, or with the privileges that both roles have | Changes stored keys through `current_user`, policies and `EXCEPTION` clauses, as attempts 1 and 3 did |
| Keep the role, but raise an uncatchable error for an access that the code's owner lacks | Keeps the keys, but stops the writes to a table whose function reads its owner's lookup table. It also needs a second role in every privilege check and superuser test |
| Refuse to run another role's code that was defined after the upgrade | An ordinary replacement would stop the writes. Nothing can be marked before the finalization, and renames, grants and rows redirect old code without any new definition |
| Refuse to run an unmarked index with another role's code | Stops ordinary tables at the upgrade, such as a superuser's table with a function of the application's role |
| Seven more checks of DDL | Each way of selecting code needs one, and each adds refusals and time to unrelated DDL |

The guard stopped no role that wanted the privileges, and refused roles that did not, so it and its stored mark are removed. Such an index behaves as in release 0.4.0, and the upgrade guide has a query for the review.
This release creates no further such copies. The second rule is the one to build if a release may require an operator's confirmation of each such index.

## Reads of the current role

Three rounds of static analysis searched the policies, views, defaults and domain checks for `current_user` and its relatives. A tester bypassed each, and none could be complete: `EXECUTE` of a column's text can read the role.

**Rule.** Every function and system view gets the role from `GetUserName` or `GetCurrentRoleId`, which record the read. `OWNER TO` stores the former owner in the binding. Under another owner, an evaluation that has read the role fails
after it has returned, so no `EXCEPTION` clause sees the error. A `SECURITY DEFINER` callee has its own record. Rebuilds and new partitions keep the mark. An index without one, which includes all released data, behaves as before.

`OWNER TO` evaluates existing rows under that rule, so it usually fails itself. For an empty table or a rare branch, the write fails. The analysis of the role's uses is deleted. `NewOwnerAccessCheck` remains for privileges and
policies, which need both roles at the time of the change. It no longer skips a table that only the old owner may read.

| Not built | Reason |
|---|---|
| Refuse the read in every index | Stops the writers of released indexes, such as one whose lookup table has a policy on `current_user` |
| Evaluate each row as both owners | The new owner can replace the functions, and would run code as the old one |
| Show the old owner's name to the functions | A policy would give the new owner the old one's rows |
| Compare the two owners' policies in each write | `DROP OWNED` of the former owner would stop the writes |

The first version also marked a partition that got the owner of its parent, to end its refusal of writes. A function that was written for that owner then failed (`detach_before_finalization_changes_index_role`).
That repair now compares all keys, and stores no mark.

**Cost.** One store for each read of the role. `OWNER TO` evaluates up to 100 rows of each other function index. The mark needs format 5, so until the finalization `OWNER TO` fails, except for that repair. Refusing only dynamic SQL, views and policies there missed a later row's direct read (`owner_change_before_finalization_misses_role`).

PostgreSQL has no such check. It evaluates an index as the writer in an `INSERT`, and as the table's owner in a build, so such a function gives wrong rows even without `OWNER TO`. Its manual requires an immutable function.
