# A cutover rebuilds the indexes that another role has written

PostgreSQL 15 applies changes as the subscription's owner. A user's function can give that role other results than the table's owner, and no comparison reads an index.
Testers showed that through [a caught privilege error](../bugs/bug-cutover-remedy-keeps-wrong-index-keys.md), and through [a view](../bugs/bug-applier-of-one-owner-stores-wrong-index-keys.md).

| Option | Result |
|---|---|
| Refuse the functions whose text can depend on the role | Failed twice. The text does not show views, operators or dynamic SQL, nor what the function was when the row arrived |
| Print a `REINDEX` step | Failed. Nothing verified it, and the next applied row could be wrong again |
| Rebuild behind the fence | Rejected. Each ordinary index on a function would add its build to the pause, about 2 s for 1,000,000 rows |
| `REINDEX CONCURRENTLY` before the fence | Rejected by reading. A killed command leaves an invalid index, and an exclusion constraint cannot use it |
| Rebuild before the fence. Behind it, evaluate the newer rows as both roles, and rebuild again if the results differ | Chosen |

`REINDEX` runs the functions as the table's owner, and the command gives it the default settings of the database. A generated column gets a comparison instead of a rebuild.
That can only refuse the cutover, so `start` still refuses a generated column whose function visibly catches a missing privilege.

## Cost

A schema without such an index or column pays one catalog query before the fence and one behind it. The rebuild blocks the target's own use of the table, which matters only in a split.
For 1,000,000 rows with one index on a PL/pgSQL function, in alternating runs on three cores of a loaded machine:

| | Before | After |
|---|---|---|
| The command | 3.26, 3.28, 3.26 s | 5.47, 5.38, 5.39 s |
| Its pause | 1,237, 1,246, 1,235 ms | 1,406, 1,332, 1,342 ms |

## Limits

The reference is a build by the table's owner. A function that depends on `session_user`, or whose callees are changed during the cutover, has no such reference: PostgreSQL's own `REINDEX` would change its keys too.
