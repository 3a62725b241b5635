# A test of session records failed when TCP retransmitted on loopback

- **Found by** repeating the real-time tests on busy cores: `TestHLSRecordsHaveEachSessionsBytesAndText` failed in 2 of 60 runs with the race detector.
- **Cause.** A record includes retransmissions, as the manual says, but the test allowed only 16 KiB beyond the bodies. In 3 of 144 further runs, the edge's socket had retransmitted 32,768 or 46,163 bytes, and the record exceeded the bodies by that plus the usual 2 to 4 kB.
- **Fix.** The test reads the retransmitted bytes from the kernel, and allows those in addition, to each of the connection's two sessions. Without a retransmission its bounds are unchanged. None of the 144 runs failed.
