# flags: open
"""An insert-only publication has a table without a replica identity. While an UPDATE of it is uncommitted, ALTER PUBLICATION adds updates.
The stream then has that update without any key, which disables the subscription; ENABLE cannot help, and SKIP omits the whole
transaction. PostgreSQL 15 decodes the update under the earlier publication, and continues (--postgresql).

Promise: S148 (published updates need a replica identity), S147.
Cause: the identity is checked at the statement, but ChangeSender encodes a transaction with the catalog of its commit
(PublishedRelation::Compile in src/sql/publication/published_relation.cc), and ALTER PUBLICATION ... SET does not wait for writers.
--control commits the update before ALTER PUBLICATION.
"""
import sys
from concurrent.futures import ThreadPoolExecutor, wait

from leads_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply

with (open_postgresql() if "--postgresql" in sys.argv else open_group()) as source, open_group() as target, \
        source.connect() as writer, ThreadPoolExecutor() as executor:
    for side in (source, target):
        side.execute_sql("CREATE TABLE events (id int, amount int)")
    source.execute_sql("INSERT INTO events VALUES (1, 1); CREATE PUBLICATION wallets FOR TABLE events WITH (publish = 'insert')")
    assert create_subscription(target, source) == "streaming"
    writer.execute("BEGIN; UPDATE events SET amount = 10; INSERT INTO events VALUES (2, 2)" + "; COMMIT" * IS_CONTROL)
    alteration = executor.submit(source.execute_sql, "ALTER PUBLICATION wallets SET (publish = 'insert, update')")
    wait([alteration], timeout=2)
    writer.execute("COMMIT")
    alteration.result()
    check_equal("state and error of the subscription", wait_for_apply(target, source), ("streaming", None))
    check_equal("ids on the subscriber", target.execute_sql("SELECT id FROM events ORDER BY id"), [(1,), (2,)])
exit_with_result()
