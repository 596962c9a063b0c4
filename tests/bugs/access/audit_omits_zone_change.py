"""`member set-zones --accept-reduced-tolerance` changes the membership, and no node writes an audit record.

Promise O81 (the audit log records the arrival of a command that changes the group).
Cause: kAuditedMethods (src/server/call_authorization.cc) lacks kSetZonesMethod, which `fleet set-zones` uses too.
--control runs `member remove` instead.
"""
import signal

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

with open_operated_group() as group:
    group.found_group(4)
    primary = group.get_primary()
    replica = next(node for node in group.nodes if node is not primary)
    arguments = ["remove", "--member", replica.peer_address] if IS_CONTROL else ["set-zones", *(f"{node.peer_address}=a" for node in group.nodes)]
    print(run_tallydb("member", *arguments, "--accept-reduced-tolerance", "--data-dir", primary.directory).output)
    for node in group.nodes:
        node.stop_server(signal.SIGINT)
    records = [line for node in group.nodes for line in node.log_path.read_text().splitlines()
               if '"event":"administration"' in line and "accepts_reduced_tolerance\\\":true" in line]
    exit_with_verdict(not records and "no audit record has the command that put all voters into one zone")
