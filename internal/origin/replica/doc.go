// Package replica is the state machine of one origin replica: Raft, recovery
// after every start, and the bookkeeping of segment files. It has no I/O, clock
// or goroutine, so the server and the simulation run the same code.
//
// # Why no saved segment is lost
//
// The timelines are one Raft log. Raft is safe if a replica never forgets what it has acknowledged or how it has voted. An old
// disk forgets both, and the log does not hold the segment bytes. These rules close the two gaps.
//
// Files precede entries. A replica holds back a proposal, an append or a copied log until it has synced the files of every entry
// in it that is not known to be committed. Raft commits an entry when two logs have synced it, so the same two replicas hold its
// files. If no peer can copy the files of an entry that only the leader holds, because their disks are full or the file is
// corrupt, the leader gives up its term and removes that entry. Only an entry that may already have been acknowledged is
// committed although no replica has its file any more.
//
// Each start is an incarnation. A replica that hears from a new incarnation of a peer draws a nonce, accepts only messages that
// echo it, and resets its record of what that peer has acknowledged. From then on, nothing that an earlier incarnation has sent
// counts.
//
// Recovery of replica R:
//
//  1. R waits for a message from both peers that echoes its own nonce. Each carries the sender's term and the end of its log.
//     Recovering and empty replicas answer too, so simultaneous starts cannot deadlock.
//  2. R sets foreign logs aside, and takes the most recent of the others, comparing the last term and then the last index. A log
//     that ends before another's commit index is never the most recent.
//  3. R takes the highest of the three terms, and records that it has voted in it. It also takes the highest commit index.
//  4. R follows the leader, and copies every file of that log. It skips a file only if both peers say that they lack it.
//  5. R votes and serves. If it waits only for files of a suspended peer, it does both, but is not ready.
//
// No committed entry is lost. An entry that was committed with R's help is also in the log of one peer. That peer had it when it
// answered, because afterwards it ignores the earlier R. R cannot know which peer that is, and a peer that claims to lead may
// have been deposed, so R needs both answers. By Raft's leader completeness, a log that is at least as recent as that peer's also
// holds the entry. Step 4 then restores the second copy of its files.
//
// R does not vote twice in a term. A vote of the earlier R in term T counts only at a candidate whose term is at least T, and
// that candidate is one of the two peers that answered. A candidate syncs its term before it asks for votes.
//
// Lineage. Terms and indexes repeat after a wipe or a restore, so they cannot tell one history from another. The first entry of
// each term therefore has a random ID. A log's lineage is the ID of its first command, and the indexes and IDs of its last 256
// such entries. Two logs conflict if their lineages differ at an index that both have committed, which Raft rules out within one
// history. A log is foreign if it conflicts with that of a replica that has recovered, or with both other logs while those agree.
// While the third log is absent, the recovered one must also have another first command or a higher committed term.
// The replica of a foreign log archives it and continues as an empty one. After any other conflict, all wait. So no comparison ever deletes saved
// data.
//
// Suspension. The leader appends "suspend C" when neither A nor B hears C, and both hold every file that C may have helped to
// save. It appends "readmit C" when either hears C again. From the moment at which a replica's log holds the suspension until
// that replica knows the readmission to be committed, it ignores C's acknowledgements and votes, and C does not campaign. Step 1
// of recovery then changes: A needs only B's answer if the more recent of their two logs holds a committed suspension of C, and
// no later change. If B is starting too, both logs must hold it.
//
//   - Raft stays safe. Its configuration does not change. Ignoring messages is the same as losing them.
//   - Every commit from the suspension to the readmission is on both A and B. The suspension is committed, so every later leader
//     has it and does not count C. That includes the readmission itself, and by log matching all earlier entries.
//   - An old disk cannot revive a suspension. A committed readmission is on both disks, and at most one of them is lost. So the
//     more recent log holds it, and recovery asks C again.
//   - Votes. C wins no election and decides none, so each vote of the earlier A that can count is known to B.
//
// Giving up C waives its answer, and lets a suspended survivor count. With intact disks that is still Raft. Otherwise the log
// branches, with terms above all that C has seen, so C cannot lead it. If C is still running, it exits when it hears of the
// branch, and is foreign at its next start.
//
// No number is used twice. After a loss, every quorum includes a replica that has restarted since, and has asked the shields. Its
// vote carries their answer, and the leader puts that in the first entry of its term. No replica applies the leader's inherited
// entries without that one, so an upload from before the loss becomes a gap before anybody sees it.
//
// No false absence. A replica reports an unknown channel, a missing entry or a gap only after a Raft read index that began after
// the request.
//
// No early expiry. The leader appends clock steps, of which at most one is uncommitted. An entry expires origin.retention and two
// steps after its position in the log. Time without a leader does not count.
//
// One selection. Only applied commands select and number an encoder's candidates, so every replica decides alike. A held
// candidate refers to its files as an entry does. Its age is converted to the origin's time: one replica's clock plus an offset,
// which each leader moves to its own clock. Unlike the clock steps, it includes time without a leader, and it never goes back. If
// the last leader restarts with another clock before any successor is elected, that time jumps. A takeover without shared
// timestamps then misplaces a standby's backlog from before the restart.
//
// # Lost segments
//
// A replica asks the shields and steering nodes where the channels end before it votes, and waits up to 1 s for them. Each upload
// also states the latest end that the publisher's spool has seen. If the log lacks that entry, the numbers up to it become gaps,
// and the replicas log an error. So do the last entries before the loss, unless the new leader knew them to be committed. The
// gaps keep the media time, the tracks' file numbers and the latest end of a stream. From a shield they also get the latest
// discontinuities and tracks. However long the loss, every earlier entry stays until it expires. Undecided candidates become
// missed media, as does any backlog from before the loss. A spool or shield that last heard from another log changes no channel
// that has entries, unless the shield has followed the restored log since its start. A channel that the backups lack gets its
// gaps only from a shield. An abandoned replica that holds the lost entries archives its log when it returns.
//
// Leave a shield or steering node running and reachable during a restore or --accept-loss. systemctl stop spillway stops all
// nodes of its machine. Without one, only the numbers that the first publisher's spool has seen are safe, and only if no takeover
// is lost. No origin can tell (journal/origin-loss.md) a loss that nobody reports from a power failure. A shield or edge that
// then finds a number used again drops the channel's entries, and an edge ends its sessions as after a wipe. The CDN needs no
// purge, because a segment's URL there has the time of its save. A viewer that finds no such edge is not told, and continues
// after the last number that it has received.
package replica
