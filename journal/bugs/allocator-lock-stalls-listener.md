# The allocator's lock stalled a gateway's listener and its uploads

- **Found by:** The fault test of `sodalis-checker`, in which a gateway without a fault was sometimes partial with `collector_suspended` on a busy machine.
- **Symptom:** That test ran beside 48 busy loops on four cores, and a sampler read each listener's state every 20 ms. In three minutes, gateways' listeners waited for a futex 14 times, for 0.17 to 0.4 s.
  All six usable stack traces of a second run were in jemalloc. In five, a compute thread held the lock, and in four of those the threads that time the uploads waited too.
- **Cause:** All threads [shared one arena](../allocator.md). A compute thread has a low priority and allocates much, so it was often preempted while it held that arena's lock.
  How often depends on the member's traffic, so this was also a leak, through the partial mark and the upload's time.
- **Fix:** The listeners have an arena of their own, and the gateway's I/O workers another. The same run then had no such wait. The heap reserve still serves the detector and the sketch.
- **Cost:** The two arenas keep their own peaks of counts and messages. A thread that frees another's memory still takes that arena's lock.
- **Test:** `listeners_have_an_arena_that_no_other_thread_gets` in `sodalis-collector`, and `workers_of_a_gateway_have_an_arena_that_its_blocking_threads_do_not_get` in the gateway's `limits.rs`.
