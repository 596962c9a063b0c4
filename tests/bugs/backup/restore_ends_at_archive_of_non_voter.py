"""The copy in another region stops, and the voters commit more. Where their archive is absent, `restore` of the copy's repository
exits with 0 without those commits. It prints a note that names that archive.

The files that it can read are the same if the voters stopped with the copy; see journal/bugs/bug-archive-identity.md.
--control leaves their archive available.
"""
import shutil
import signal

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy, run_command

with open_group(1, ["log_archive_directory=archive"]) as group:
    repository, primary, copy = group.root / "repository", group.nodes[0], group.create_node()
    group.commit_sql("CREATE TABLE payments (id int)", [primary])
    copy.initialize_joining_node([primary], "--non-voter")
    copy.start_server()
    group.wait_for_nodes([copy])
    run_command("backup", "--data-dir", copy.directory, "--repository", repository)
    copy.stop_server(signal.SIGTERM)
    group.commit_sql("INSERT INTO payments VALUES (1)", [primary])
    primary.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree(primary.directory / "archive")
    if (rows := query_restored_copy(group, repository, "SELECT count(*) FROM payments")) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(1,)])
exit_with_result()
