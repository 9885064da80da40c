# Fuzzing the wire and stored formats of 0.4.0

Until 0.4.0, only the flow parsers and the findings had been fuzzed. The redesigns then replaced most messages, the share files, the saved
windows and the gateway's database. [`fuzz/README.md`](../fuzz/README.md) lists the formats that are covered now.

## Design

- **One binary for 18 formats.** Each binary links the whole product, and the instrumented build alone takes about 25 CPU-minutes. An environment variable
  selects the format. A selector byte in the input was rejected, because the formats differ in speed by a factor of 10,000.
- **Changed values instead of changed bytes, for the handlers.** A message has a length before each structure, so most byte changes
  stop in the decoder. The format `cluster` decodes a message into a tree, changes one number, list or attachment, and encodes it again.
- **Hashes and compression are stepped over.** The inputs of the saved window, the templates and the database values are the plain contents.
- **Signatures were accepted unchecked,** by a one-line change in a copy of the source, so that the fuzzer acts as a dishonest signer. A `cfg(fuzzing)` for that
  in the product was rejected: no build flag should be able to turn off the signatures.
- **Allocated bytes are counted.** Without a sanitizer, libFuzzer sees only resident memory, and a zeroed buffer of 4 GiB is not resident.

## Findings

| Finding | Found by | Fix |
| --- | --- | --- |
| A group's statement set decoded to 166 times its size, so a request of 32 MiB from one faulty group would allocate 5 GB at another. The limit of 256 epochs was checked afterwards. | Repeating the smallest item of each list in each recorded message | The decoder stops at the limit. |
| `sodalis backup` panicked in redb on a malformed row of a snapshot, and allocated the 4 GiB that a row can declare. | `snapshot`, within 8 s | Rows are in postcard, and a buffer grows with what arrives. |
| A gateway buffered a collector's message of up to 4 GiB, and any number of frames behind a gap. | Reading | Limits of 288 MiB and 4,096 frames |
| `config check`, `verify --consortium` and `consortium review` ran for over 20 s on a file of 3 GiB, the first with 9 GB of memory. `verify` read a result of any size. | Oversized files | A limit of 1 GiB |
| A webhook's template with two nested loops hung `config check`, and another took 7 GB. | Written by hand; the fuzzer found neither. | Limits of 10 million instructions and 16 MiB |
| A template that printed an integer of over 64 bits panicked. | `webhook`, after 100,000 inputs | It is written in full. |
| A node added to a group time of nearly 2^64 ms, which overflowed. The product's build would wrap around. | `cluster`, once | The sums saturate. |
| The simulation's model of message sizes overflowed at the last sequence number. | `cluster` | An inclusive range |

After the statement set, the largest expansions between parties are 33 times for a response of at most 4 MiB, and 23 times for a request.

The overflow of the time did not recur in 455 further runs, so it has no regression test, and its source is not proven. Until a node knows the consortium's
time, it uses that of its own group's voters, whose answers the fuzzer also alters. Eight runs that altered only a group's status did not cause it.

With signatures unchecked, a changed `consortium.toml` in a data directory contradicts the installed one. The product returns an error,
which the simulation does not expect, so `data_directory` reports it.

Two counters of the saved window overflow if the file holds impossible values. They were left: a hash protects the file, and the
product's build wraps around. Overflow checks are off for that crate in the fuzzer, so that it finds what would panic in the product.

Prefix lists, geolocation databases, gzip bombs, deeply nested JSON and TOML, and checkpoints with 2^63 epochs were already refused within a second.

## Runs

The runs shared three CPUs with builds, so **they were short**, and the durations are wall time. They used the source of `ec810099`, and the
later runs of `snapshot`, `database_values` and `webhook` had their fixes. The flood state of the saved window has changed since.

| Format | Seconds | Inputs | Covered edges |
| --- | --- | --- | --- |
| `frames` | 28 | 401,000 | 769 |
| `messages` | 48 | 364,000 | 62,283 |
| `cluster` | 530 | 207 | 108,572 |
| `collector_stream` | 28 | 249,000 | 303 |
| `counts` | 68 | 57,000 | 11,079 |
| `entry` | 48 | 521,000 | 3,549 |
| `checkpoint` | 48 | 666,000 | 2,560 |
| `configuration` | 48 | 549,000 | 2,844 |
| `result_body` | 48 | 444,000 | 2,774 |
| `saved_result` | 28 | 192,000 | 5,972 |
| `consortium_file` | 28 | 52,000 | 7,743 |
| `data_directory` | 48 | 2,800 | 30,426 |
| `scan_window` | 113 | 189,000 | 11,792 |
| `flow_templates` | 28 | 288,000 | 1,310 |
| `snapshot` | 48 | 1,900 | 10,074 |
| `database_values` | 88 | 12,000 | 10,989 |
| `prefix_list` | 28 | 113,000 | 2,455 |
| `webhook` | 128 | 748,000 | 6,259 |

One input of `cluster` alters many messages over 23 simulated seconds, and takes 2 s with instrumentation. That is too slow for coverage to guide it.
So the same function also ran on about 470 random inputs in the test build, with real signatures. Raft's own messages are only decoded, not
altered in the cluster. Geolocation databases are read by a library, and were not fuzzed.

The eight flow targets and `findings` ran for 25 s each, seeded with 30 vendor captures and three written samples. They ran 126,000 to 1,259,000 inputs each, without a failure.
