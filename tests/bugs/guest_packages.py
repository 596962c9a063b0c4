"""Provides the kernel and the shell of the virtual machine in replication/virtual_machine_support.py."""

import fcntl
import re
import shutil
import tempfile
from pathlib import Path

from support.commands import run_command
from support.paths import TALLYDB_EXECUTABLE
from support.prerequisites import report_missing_prerequisite

PACKAGE_DIRECTORY = TALLYDB_EXECUTABLE.parent / "guest-packages"


def extract_packages(download_directory):
    dependencies = run_command("apt-cache", "depends", "linux-image-cloud-amd64", check=False).stdout
    kernel_names = re.findall(r"Depends: (linux-image-\S+)", dependencies)
    result = run_command("apt-get", "download", "busybox-static", *kernel_names,
                         cwd=download_directory, check=False)
    if not kernel_names or result.returncode != 0:
        report_missing_prerequisite("qemu", f"apt-get cannot download the packages: {result.stderr}")
    for package in download_directory.glob("*.deb"):
        run_command("dpkg-deb", "--extract", package, download_directory / "root")
    (download_directory / "root").rename(PACKAGE_DIRECTORY)


def get_guest_package_directory():
    """Extracts the Debian packages into the build directory, once. Installs nothing."""
    for program in ("qemu-system-x86_64", "qemu-img", "apt-get"):
        if shutil.which(program) is None:
            report_missing_prerequisite("qemu", f"{program} is missing (qemu-system-x86, qemu-utils)")
    with open(PACKAGE_DIRECTORY.with_suffix(".lock"), "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not PACKAGE_DIRECTORY.exists():
            with tempfile.TemporaryDirectory(dir=PACKAGE_DIRECTORY.parent) as download_directory:
                extract_packages(Path(download_directory))
    return PACKAGE_DIRECTORY
