"""`fleet start` refuses a node of the right group if the copy of <group>.pem lacks its final newline.

A secret store or a shell's $(...) strips that newline. The key and the certificate are the same, and every
other command accepts the file, but CheckNodeCredentials (src/cli/local_nodes.cc) compares the text instead
of GetGroupId. The node stays down, and the hint suggests moving its directory aside. --control keeps it.
"""
from audit_support import check_equal, exit_with_result
from payments_support import IS_CONTROL, open_fleet

with open_fleet(17200) as fleet:
    fleet.create_groups()
    if not IS_CONTROL:
        path = fleet.secrets / "wallets.pem"
        path.write_text(path.read_text().rstrip("\n"))
    fleet.run_fleet_command("status")
    fleet.run_fleet_command("stop", "--machine", "db1")
    result = fleet.run_fleet_command("start", "--machine", "db1", check=False)
    check_equal(f"exit code of fleet start {result.stderr!r}", result.returncode, 0)
exit_with_result()
