# Saving a backlog

## Problem

After an outage of 2 minutes in the fault campaign, on 4 saturated cores, the live point returned 10 to 12 s after the network. One run's logs showed two halves:

1. **5 s without a leader.** Each failed campaign during the partition had raised the election timeout, up to 16 times. We had taken this time for part of the upload.
2. **5 s for one upload of 61 entries** on each of six channels. Meanwhile the publishers suspected a busy replica six times, and an upload at the next replica starts from its first byte.

## Elections

The backoff exists for elections that take longer than their timeout. A campaign that nobody supports has not failed for that reason, so only granted pre-votes now count.
That replaced two resets of the counter. In the simulation, an upload is acknowledged within 1 s of the partition's end (`TestUploadsResumeWithinOneSecondOfALongPartition`).

## Uploads

`go test ./internal/origin -run '^$' -bench Backlog/small -benchtime 1x` saves 2 minutes of six channels: 1,440 files and 132 MB. Three replicas and the publisher shared 2 cores of a busy AMD EPYC machine.
The variants ran alternately.

| Entries per upload | Whole backlog, s | Longest upload, s |
|---|---|---|
| 64 | 4.0, 7.0, 5.3 | 3.6, 6.6, 4.8 |
| 16 (chosen) | 5.1, 4.0, 5.7 | 1.7, 1.2, 1.8 |
| 8 | 6.1, 5.8, 5.2 | 1.2, 1.2, 1.0 |

So smaller uploads give viewers a segment sooner, and do not shorten the whole. The profile is flat: `fsync` takes 10% of the CPU time, creating files 9%, writes 7% and SHA-256 6%.
We had guessed that one directory sync per upload would halve the time, but it could save a tenth at most.

## Why the newest segment does not go first

Sequence numbers are contiguous, and an entry is saved only with its files. So the live point can precede the backlog only if the backlog is first saved as gaps, and filled later.
A viewer in replay would skip those gaps, and an HLS playlist may not change a segment that it has listed. Minutes that exist would be lost to those viewers, to save seconds. We did not build it.
The time that remains is the backlog's size over the origin's throughput: 2.6 to 3.6 s on those cores for 2 minutes of five full-size renditions (`-bench Backlog/full-size`).
