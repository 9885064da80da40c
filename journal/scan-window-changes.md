# Saving only the changes of the scan window

## Problem

A gateway rewrote its whole scan window after each epoch: 10 MB with typical traffic, and 100 MB in an outbreak.

## Options

Appending each epoch's new probes looks simplest, but old entries change too. They are pruned, promoted from provisional to
counted, and joined by late ones. Replaying those rules at a start would be a second implementation of them, and an outbreak
would leave far more entries on disk than fit in memory. So a save compares the window with the previous one, which it shares
with the detector until the next close, and writes an edit script. The result is exact whatever the rules do.

These are the sizes for one member of the generator's 40, at 500,000 records a second with seed 1, from one run each:

| What a save writes | Typical | Outbreak |
| --- | ---: | ---: |
| The whole window, with the flood state | 18.9 MB | 42.8 MB |
| The changes | 1.05 MB | 19.0 MB |
| With new entries in columns, and hosts as differences | 0.95 MB | 16.1 MB |
| With zstd at level 1 (chosen) | 0.37 MB | 2.7 MB |

We had expected a sixtieth of the window. It is an eighteenth, because every active scanner changes in every epoch. The
comparison takes 15 to 40 ms with typical traffic, and 125 to 260 ms in an outbreak. It does not hold the detector's lock.

The flood state has 5.4 MB, about half of that compressed, and all of it changes in every epoch. It gets a budget of 128 KiB a
save, but is written at least every 30 saves and at a clean stop. After a crash its baselines can be five minutes old.

The first version wrote a snapshot when the changes reached twice its size, which alone added 0.5 MB an epoch. One snapshot in
120 saves adds 0.16 MB. The three parts add up to about 0.6 MB in a typical epoch.
