// Package campaign injects seeded faults into a deployment of real processes under load, records
// what the clients send and receive, and checks the record. docs/guarantees.md describes its use.
//
// # The deployment and its faults
//
// The deployment has 3 replicas, 2 publishers, and 2 regions with 2 shields, 2 steering nodes and 3 edges each. Two channels are
// synthetic, and ffmpeg encodes four: MPEG-TS, fMP4, two languages with subtitles, and AES-128 with rotating keys. Bitrates end
// at 0.8 Mbps, and the retention is 3 minutes. The long form scales down the size from which edges forward segments to each
// other.
//
// 40 viewers join and leave all the time, and a surge adds up to 200, on 180 slots. They watch live and in replay, seek, change
// channels and tracks, read slowly, go to the background, and renew tokens. A fifth have 5% loss each way. The long form has
// every player of the promises, three of them in Chromium, and a model of an HLS player with Content Steering, placed by steering
// or by a backend. It adds models of a DASH player and of one with dvr, subjects that are revoked while they play, and subjects
// that start a second session with a limit of one. The edges' session records are compared with what each subject received.
//
// A round injects up to five overlapping faults, mostly of 0.5 to 9 s, and waits for recovery. Rounds also strike all replicas or
// a whole region, and one outage lasts 2 minutes. The seed determines faults and viewers, but not their timing.
//
//   - Any process: Kill, SIGTERM, pause, power loss, CPU overload, clock steps of up to 3 hours.
//   - Its network: Isolation, one-way and partial partitions, 20% loss, delay with reordering.
//   - A disk: Old, empty, slow, hung, full or corrupt.
//   - A replica: Another's disk, or spillway recover --accept-loss without it.
//   - The encoders: A clean stop that ends their channels, and a restart.
//   - The viewers' NAT: Another public address for every UDP socket.
//
// With service addresses, the rounds of the group "operator" also strike one edge and one steering node at a time:
//
//   - The operator: A drain, spillway restart, an edge's removal and addition, a refused reload and a reverted one.
//   - A machine: A lost carrier, a link flap, a recreated interface, deleted addresses, flushed rules and a restarted supervisor.
//
// The long form fails on any violation, and if a check had no case. The short form shares its cores, so it is skipped if it
// misses only time bounds on a measurably busy machine. CI therefore also runs it alone, with -idle-machine.
package campaign
