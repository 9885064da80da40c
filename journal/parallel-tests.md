# Running the tests in parallel

**Problem.** `cargo test` runs one test program after the other, and took over 20 minutes. Most programs used few of the 32 CPUs:
the clusters of real processes mostly wait for epochs (197 s, four at a time), and the last test of a simulation often ran alone.
A test that hung blocked CI until its time limit, without naming the test.

**Options.**

| Option | Outcome |
| --- | --- |
| Start the test programs in parallel from the shell | Not built. It gives no test a timeout, and each program would size its thread pool for the whole machine. |
| One run of cargo-nextest, with `threads-required` | Not built. Its slots do not know about Rayon's threads, so simulations would start beside the last clusters, and starve them. |
| Two runs of cargo-nextest: first the tests that depend on real time, then those that saturate the CPUs | Chosen |
| Fewer seeds | Not allowed. The seeds still follow the number of CPUs, although each test now has only four threads. |
| A higher optimization level for the simulation | Not tried. Its profile is flat: Tokio has 19%, the allocator 13%, and no function over 4%. |

The linters run beside the build of the tests, each with its own target directory, because Cargo locks one.

**What one process for each test broke.**

- The checker's 27 tests shared one recorded run of 55 s through a static variable. The first one now saves it in a file.
- The semaphore that limited the clusters to four has no effect across processes. Nextest reserves four CPUs for each cluster instead. The semaphore stays for `cargo test`.
- Ports were already reserved across processes. But a stopped cluster could lose its ports to another one, so its restart now waits for them.

**Lucky timing.** One test killed a group between two epochs of 2 s, so it needed a result within 2 s of a close. It now has the
default 10 s. The other tests of real processes wait for conditions, repeat an epoch until markers show that it is complete, or have deadlines of 20 to 60 s.

That reading missed one case, which the first parallel run showed. Two privacy tests compare the evaluation's messages by position between
epochs. If a node loads the manifest's inputs slowly, the evaluation has one more step, which follows timing and not traffic. With 14 clusters on
4 busy CPUs, 2 and then 5 of 7 runs failed. The tests now repeat such an epoch, so a step that always followed the traffic would still fail them by a timeout.
The first guess, that a group was taken for silent at the start, was wrong: forcing that failed nothing.
Two other privacy tests read shares from the disks right after their certificates, which do not wait for the disks. They now wait for the files.

## Times

These are from one run of each on 32 CPUs, beside other builds that kept the load average between 50 and 85. No run on an idle machine had been made when this was written.

| Phase | Seconds |
| --- | ---: |
| Linters, and the build of the tests in a fresh clone | 322 |
| Tests that depend on real time, of which about 120 s were one failing test's timeout | 281 |
| Tests that saturate the CPUs | 450 |

The last phase took 5,700 CPU-seconds in an earlier run, which is 3 minutes on 32 idle CPUs.
