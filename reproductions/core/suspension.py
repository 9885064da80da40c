"""Suspends a process as with its machine: unlike with SIGSTOP alone, CLOCK_MONOTONIC stops too.

Needs a C compiler. The wall clock stays right, as after Linux resumes from a suspension.
"""

import os
import struct
import subprocess
import time

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile long long *suspended_nanos;
static int (*read_clock)(clockid_t, struct timespec *);
static long (*call_kernel)(long, ...);
__attribute__((constructor)) static void initialize_library(void) {
  int descriptor = open(getenv("SUSPENDED_TIME_FILE"), O_RDONLY);
  suspended_nanos = mmap(0, 8, PROT_READ, MAP_SHARED, descriptor, 0);
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  call_kernel = dlsym(RTLD_NEXT, "syscall");
}
static struct timespec add_nanos(const struct timespec *t, long long nanos) {
  long long n = t->tv_nsec + nanos % 1000000000 + 1000000000;
  return (struct timespec){t->tv_sec + nanos / 1000000000 - 1 + n / 1000000000, n % 1000000000};
}
int clock_gettime(clockid_t id, struct timespec *t) {
  if (!read_clock) initialize_library();
  int code = read_clock(id, t);
  if (!code && id == CLOCK_MONOTONIC) *t = add_nanos(t, -*suspended_nanos);
  return code;
}
/* Converts the absolute deadlines of futexes back to the kernel's clock. */
long syscall(long number, long a, long b, long c, long d, long e, long f) {
  struct timespec deadline;
  if (!call_kernel) initialize_library();
  if (number == SYS_futex && ((int)b & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && d) {
    deadline = add_nanos((struct timespec *)d, *suspended_nanos);
    d = (long)&deadline;
  }
  return call_kernel(number, a, b, c, d, e, f);
}
"""


def add_suspended_time(process, seconds):
    descriptor = os.open(process.directory / "suspended-time", os.O_RDWR | os.O_CREAT)
    (nanos,) = struct.unpack("q", os.pread(descriptor, 8, 0) or bytes(8))
    os.pwrite(descriptor, struct.pack("q", nanos + int(seconds * 1e9)), 0)
    os.close(descriptor)


def enable_suspension(process):
    """Call it before the start of `process`."""
    library = process.cluster.root / "suspension.so"
    if not library.exists():
        command = ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    add_suspended_time(process, 0)
    libraries = f"{library} {process.environment.get('LD_PRELOAD', '')}"
    path = process.directory / "suspended-time"
    process.environment |= {"LD_PRELOAD": libraries, "SUSPENDED_TIME_FILE": str(path)}


def suspend_process(process, seconds, stops_clock=True):
    process.pause_process()
    time.sleep(seconds)
    # The margin covers the signal's delivery, so that the clock never goes back.
    add_suspended_time(process, (seconds - 0.02) * stops_clock)
    process.resume_process()
