"""Shifts a process's wall clock, and unlike libfaketime also its datagrams' receive timestamps.

Needs a C compiler. The monotonic clock is not changed, as with a step by NTP.
"""

import os
import struct
import subprocess

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <time.h>
static volatile long long *offset_nanos;
static int (*read_clock)(clockid_t, struct timespec *);
static int (*receive)(int, struct mmsghdr *, unsigned, int, struct timespec *);
__attribute__((constructor)) static void initialize_library(void) {
  int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offset_nanos = mmap(0, 8, PROT_READ, MAP_SHARED, descriptor, 0);
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  receive = dlsym(RTLD_NEXT, "recvmmsg");
}
int clock_gettime(clockid_t id, struct timespec *t) {
  if (!read_clock) initialize_library();
  int code = read_clock(id, t);
  if (!code && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) {
    long long n = t->tv_sec * 1000000000LL + t->tv_nsec + *offset_nanos;
    t->tv_sec = n / 1000000000; t->tv_nsec = n % 1000000000;
  }
  return code;
}
int recvmmsg(int fd, struct mmsghdr *m, unsigned length, int flags, struct timespec *timeout) {
  int count = receive(fd, m, length, flags, timeout);
  for (int i = 0; i < count; i++)
    for (struct cmsghdr *c = CMSG_FIRSTHDR(&m[i].msg_hdr); c; c = CMSG_NXTHDR(&m[i].msg_hdr, c))
      if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMP) {
        struct timeval *t = (struct timeval *)CMSG_DATA(c);
        long long n = t->tv_sec * 1000000LL + t->tv_usec + *offset_nanos / 1000;
        t->tv_sec = n / 1000000; t->tv_usec = n % 1000000;
      }
  return count;
}
"""


def set_wall_offset(process, seconds):
    """The first call applies from the next start of `process`, and later ones at once."""
    library, path = process.cluster.root / "wall-clock.so", process.directory / "clock-offset"
    if not library.exists():
        command = ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, struct.pack("q", int(seconds * 1e9)))
    os.close(descriptor)
    process.environment = {"LD_PRELOAD": str(library), "CLOCK_OFFSET_FILE": str(path)}
