// Package origin is the server of an origin replica. It connects the state
// machine of package replica to the disk, the peers, publishers and shields.
//
// # The data directory
//
// The copy of a file with a corrupt inode is named DIGEST.new until the file system is repaired. Any other corrupt name here, or
// in a spool, is succeeded by NAME.spillway-replacement. The log is a version frame and then one frame per record, each with a
// length and a CRC-32C. The format has version 9. A replica converts an older one when it opens it, after which older programs
// refuse the directory. A replica must not run beside one of a version below 6.
//
// # Tests
//
//	go test ./internal/origin/...                                    # includes real processes that crash at every failpoint
//	go test ./internal/origin/replica -run RandomFaults -seeds 10000 # the long simulation; a failure prints its seed
//	go test ./internal/origin/selection -seeds 100000                # random encoders, with and without shared timestamps
//	go test ./test/redundancy -short -seeds 10000 -timeout 0         # the same through ingest and the spool
//	go test ./test/redundancy -faults 100 -unlocked -timeout 0       # two real ffmpegs, checked by the numbers in their pictures
//	spillway bench scenarios/origin-faults.yaml                      # also origin-failover, origin-old-disk and replay-window
//
// internal/origin/testdata holds data directories and a spool of the released formats, which every version must open whole. The
// simulation runs the production state machine on a virtual clock, network and disks. A seed draws the faults and commands of
// docs/reference/origin.md, stale and foreign spools and shields, and two encoders that restart and are cut off.
package origin
