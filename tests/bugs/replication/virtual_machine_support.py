"""A group, one of whose voters runs in a virtual machine.

Needs qemu-system-x86 and qemu-utils (software emulation). GUEST_PACKAGES names a directory into which `dpkg-deb -x` has extracted
Debian's busybox-static and linux-image-*-cloud-amd64; the default is /, for installed packages.
"""
import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
from pathlib import Path

from recovery_support import EXECUTABLE, open_group, require_result, wait_until

PACKAGES = Path(os.environ.get("GUEST_PACKAGES", "/"))
MODULE_NAMES = "virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover net_failover virtio_net virtio_blk"
HOST_ADDRESS, GUEST_ADDRESS = "192.0.2.1", "192.0.2.2"
GUEST_INIT = f"""#!/bin/busybox sh
/bin/busybox mkdir -p /proc /sys /dev /data /tmp
/bin/busybox --install -s /bin
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev
for name in {MODULE_NAMES}; do insmod /$name.ko; done
ip link set lo up; ip address add {GUEST_ADDRESS}/24 dev eth0; ip link set eth0 up
mount -t ext4 /dev/vda /data
/tallydb server --data-dir /data
"""


def start_virtual_machine(node):
    """Runs the server of node in a guest whose disk is a copy of node.directory. Returns a function that runs a monitor command."""
    root, guest = node.group.root, node.group.root / "guest"
    kernel = require_result(max(PACKAGES.glob("boot/vmlinuz-*"), default=None), f"GUEST_PACKAGES={PACKAGES} has no kernel")
    modules = PACKAGES / "lib/modules" / kernel.name.removeprefix("vmlinuz-")
    files = {"tallydb": EXECUTABLE, "bin/busybox": PACKAGES / "bin/busybox"}
    files |= {path[1:]: path for path in re.findall(r"/\S+", subprocess.check_output(["ldd", EXECUTABLE], text=True))}
    files |= {f"{name}.ko": next(modules.rglob(f"{name}.ko")) for name in MODULE_NAMES.split()}
    for name, source in files.items():
        (guest / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, guest / name)
    (guest / "init").write_text(GUEST_INIT)
    (guest / "init").chmod(0o755)
    subprocess.run(f"(cd guest && find . | bin/busybox cpio -o -H newc) >initrd && mkfs.ext4 -q -d {node.directory.name} disk.raw 2G >/dev/null"
                   " && qemu-img convert -O qcow2 disk.raw disk.qcow2", shell=True, cwd=root, check=True)
    node.process = subprocess.Popen(
        ["qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", "768", "-nodefaults", "-display", "none", "-kernel", kernel,
         "-initrd", "initrd", "-append", "console=ttyS0 quiet mitigations=off", "-serial", f"file:{node.log_path}",
         "-drive", "file=disk.qcow2,if=virtio", "-nic", "tap,ifname=tap0,script=no,downscript=no,model=virtio-net-pci",
         "-qmp", "tcp:127.0.0.1:4444,server=on,wait=off"], cwd=root, stdin=subprocess.DEVNULL)
    monitor = require_result(wait_until(lambda: socket.create_connection(("127.0.0.1", 4444), 90)), "no monitor").makefile("rw")

    def send_request(name, **arguments):
        print(json.dumps({"execute": name, "arguments": arguments}), file=monitor, flush=True)
        reply = next(reply for reply in map(json.loads, monitor) if "return" in reply or "error" in reply)
        require_result(not reply.get("return", True), f"monitor reply={reply}")

    send_request("qmp_capabilities")
    return lambda command: send_request("human-monitor-command", **{"command-line": command})


@contextlib.contextmanager
def open_group_with_guest(voter_count=4):
    """Yields the group, whose last node is the guest, and a function that runs a monitor command."""
    with open_group(0, ["tls_mode=optional", "max_primary_delay_ms=1000"]) as group:  # Software emulation must not cause a handover.
        for command in ("tuntap add tap0 mode tap", f"address add {HOST_ADDRESS}/24 dev tap0", "link set tap0 up"):
            subprocess.run(["ip", *command.split()], check=True)
        nodes = [group.create_node() for _ in range(voter_count)]
        guest_node = nodes[-1]
        for node in nodes:
            node.host = GUEST_ADDRESS if node is guest_node else HOST_ADDRESS
        monitors = []
        guest_node.start_server = lambda: monitors.append(start_virtual_machine(guest_node))
        group.found_group(nodes)
        yield group, monitors[0]
