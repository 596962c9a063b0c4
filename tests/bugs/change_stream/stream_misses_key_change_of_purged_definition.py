# flags: long 0.2.0
"""A stream from --from-index passes the removal of a primary key's scale by release 0.2.0, if the node has purged the
table's earlier definition. It deletes the key 1.5 of a row that an earlier stream has put as 1.50.

Cause: neither the engine nor the retained log has the scale. --control purges nothing.
"""
from follower_support import read_stream
from key_change_support import create_prices
from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, run_command, wait_until
from restores_support import create_tables, insert_padding


def is_put_purged():
    insert_padding(group, 1)
    return "was purged" in run_command("log", "dump", "--data-dir", node.directory, "--from-index", put_index, check=False).stderr


with open_group(0, ["log_segment_size_mb=1", "log_retention_size_mb=4"]) as group:
    node, put_index = create_prices(group)
    create_tables(group)
    if not IS_CONTROL:
        require_result(wait_until(is_put_purged), f"{put_index=} is not purged")
    [(last_index,)] = group.commit_sql("SELECT tallydb_applied_index()")
    group.commit_sql("ALTER TABLE prices ALTER id TYPE numeric")
    group.commit_sql("DELETE FROM prices")
    lines, error_text = read_stream(group, "--from-index", last_index + 1, "--ignore-history")
    keys = [row.get("key", row["values"])["id"] for line in lines for row in line["rows"] if row["table"] == "prices"]
    check_equal("key of the delete", keys, [] if "primary key of table prices" in error_text else ["1.50"])
exit_with_result()
