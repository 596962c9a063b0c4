"""A consumer that follows "Starting from a copy" gets the rows of two tables exchanged, if their names are exchanged during its copy.

Cause: on the primary, a REPEATABLE READ transaction resolves names in the newest catalog (TransactionCatalog::RefreshForStatement), but
its rows and tallydb_applied_index() are those of the snapshot. The copy therefore includes a rename that the stream delivers again.
The procedure of docs/log-dump.md locks no table. The script passes if the copy fails with 40001, and takes the locks if that page
of the checkout in the current directory mentions LOCK TABLE. --control copies from a replica.
"""
import json
import subprocess
from pathlib import Path

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result,
                              open_connection, open_group, require_result, try_sql, wait_until)

with open_group(2) as group:
    primary, stream_path, manual = group.find_primary(), group.root / "stream", Path("docs/log-dump.md")
    group.commit_sql("""CREATE TABLE rates (id int PRIMARY KEY, rate text); CREATE TABLE next_rates (id int PRIMARY KEY, rate text);
        CREATE TABLE markers (note text); INSERT INTO rates VALUES (1, 'old'); INSERT INTO next_rates VALUES (1, 'new')""")
    with open(stream_path, "w") as output:
        follower = subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--from-now", "--data-dir", primary.directory], stdout=output)
    try:
        require_result(wait_until(lambda: group.commit_sql("INSERT INTO markers VALUES ('start')") and stream_path.read_text()), "no line")
        copier = open_connection([node for node in group.nodes if (node is primary) != IS_CONTROL])
        lock = "LOCK TABLE rates, next_rates IN ACCESS SHARE MODE;" * (not IS_CONTROL and manual.exists() and "LOCK TABLE" in manual.read_text())
        copy_index = execute_sql(copier, f"BEGIN ISOLATION LEVEL REPEATABLE READ; {lock} SELECT tallydb_applied_index(), count(*) FROM markers")[0][0]
        try_sql(group.connect(), """SET lock_timeout = 500; ALTER TABLE rates RENAME TO former; ALTER TABLE next_rates RENAME TO rates;
            ALTER TABLE former RENAME TO next_rates""")
        tables = {name: try_sql(copier, f"SELECT rate FROM {name}") for name in ("rates", "next_rates")}
        group.commit_sql("INSERT INTO markers VALUES ('last-marker')")
        require_result(wait_until(lambda: "last-marker" in stream_path.read_text()), "no last line")
    finally:
        follower.kill()
        follower.wait()
    if "40001" not in tables.values():
        for line in map(json.loads, stream_path.read_text().splitlines()):
            if line["type"] == "commit" and line["index"] > copy_index:
                new_names = {row["values"]["previous_name"]: row["values"]["name"] for row in line["rows"] if "previous_name" in row["values"]}
                tables = {new_names.get(name, name): rows for name, rows in tables.items()}
        check_equal("the consumer's table rates", tables["rates"], group.commit_sql("SELECT rate FROM rates"))
exit_with_result()
