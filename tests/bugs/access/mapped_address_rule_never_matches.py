# flags: open
"""A `reject` rule with the address that the server itself reports for a client is accepted, and never matches.

A node that listens on [::] reports an IPv4 client as ::ffff:127.0.0.1 in its audit log and errors.

Promises: O148 (the first matching line decides), O150 (IPv6 addresses with a CIDR length).
Cause: ParseClientHost (src/pgwire/access_rules.cc) converts the client's mapped address to IPv4, and ParseRuleNetwork does
not convert or refuse that of a rule.
A refusal of the file passes, as does an audit log with the IPv4 form. --control removes the prefix from the rule.
"""
import subprocess

from access_controls_support import (IS_CONTROL, PASSWORD, execute_checked, exit_with_failures, open_session, read_audit_records,
                                     run_group, run_tallydb, update_settings)
from support.waiting import wait_until

with run_group() as group:
    node = group.nodes[0]
    execute_checked(open_session(group), f"CREATE USER contractor PASSWORD '{PASSWORD}'")
    group.stop()
    update_settings(node.data_directory, sql_address=f"[::]:{node.sql_port}")
    with open(group.directory / "node0.log", "ab") as output, node.run_alone(stdout=output, stderr=subprocess.STDOUT):
        wait_until(lambda: open_session(group, "contractor"), "the node accepts a login", ignored_errors=ConnectionError)
        address = [record["client"] for record in read_audit_records(group) if record.get("user") == "contractor"][-1]
        address = address.removeprefix("::ffff:") if IS_CONTROL else address
        rule = f"host all contractor {address}/{128 if ':' in address else 32} reject"
        (node.data_directory / "pg_hba.conf").write_text(f"{rule}\nhost all all all scram-sha-256\n")
        update_settings(node.data_directory, hba_file="pg_hba.conf")
        failures = []
        if run_tallydb("reload", "--data-dir", node.data_directory).returncode == 0:
            try:
                open_session(group, "contractor")
                failures.append(f"the login succeeds after the rule: {rule}")
            except ConnectionError as error:
                assert "pg_hba.conf rejects" in str(error), error
exit_with_failures(failures)
