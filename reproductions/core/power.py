"""Gives each process an ext4 file system on a loop device, and discards its unsynced writes."""

import fcntl
import os
import struct
import subprocess

from cluster import SetupError

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7


def mount_image(process):
    command = ["mount", "-o", "loop,commit=600,noauto_da_alloc", process.directory / "image"]
    subprocess.run([*command, process.data_directory], check=True)
    process.data_directory.chmod(0o700)


def create_image(process):
    subprocess.run(["umount", process.data_directory], check=True)
    subprocess.run(["truncate", "-s", "1G", process.directory / "image"], check=True)
    subprocess.run(["mkfs.ext4", "-q", "-m0", process.directory / "image"], check=True)
    mount_image(process)


def discard_unsynced_writes(process):
    """Call it while `process` is paused. Kills the process, and mounts its disk again."""
    descriptor = os.open(process.data_directory, os.O_RDONLY)
    if os.major(os.fstat(descriptor).st_dev) != LOOP_MAJOR:
        raise SetupError(f"{process.data_directory} is not on a loop device")
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    process.stop_process()
    for _ in range(200):
        if subprocess.run(["umount", process.data_directory], capture_output=True, check=False).returncode == 0:
            return mount_image(process)
    raise SetupError(f"cannot unmount {process.data_directory}")
