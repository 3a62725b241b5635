# Journal

Each entry states a problem, the options that were tried with their numbers, and the reason for the choice, including the wrong guesses.
An entry describes the code of its time. [The manual](../README.md#documentation) describes today's product.

[Design decisions](#design-decisions) come first, each topic beginning with its foundations. [Measurements](#measurements), [audits](#audits-and-reviews) and [bugs](#bugs) follow.

## Design decisions

### Ingest

- [Ingest: align renditions by media time](ingest-alignment.md)
- [Ingest: one session for each encoder process](encoder-sessions.md)
- [Redundant encoders: tell them apart by their timestamps](redundant-encoders.md)
- [DASH push, CMAF ingest and pull](ingest-formats.md)
- [The position of a segment that cannot be read](opaque-position.md)
- [Filler, and one clock across restarts](filler.md)
- [Tracks: multiplex one, separate several](tracks.md)
- [Tracks as the encoder's files](track-files.md)
- [A standby replaces an encoder that has lost a track](stopped-tracks.md)
- [A new input that reuses shared timestamps](shared-timestamp-rewind.md)
- [A broadcaster's ladder](broadcaster-ladder.md)
- [Every accepted sample and cue is saved or named](ingest-account.md)

### Origin and publisher

- [Recovery of an origin replica](origin-recovery.md)
- [Restarting a replica beside a dead one](origin-suspension.md)
- [Telling a foreign log from a recent one](origin-lineage.md)
- [When the origin loses entries](origin-loss.md)
- [Only the origin selects among encoders](origin-selection.md)
- [The publisher uploads candidates, and decides nothing](candidate-uploads.md)
- [The path of an upload](origin-upload-path.md)
- [Saving a backlog](backlog.md)
- [Live uploads pass a backlog](live-first.md)
- [Due time: compute it once, at the origin](due-time.md)
- [Early saves: foresee them, and do not wait for a hung shield](early-saves.md)
- [Clips and retention for each channel](clips.md)

### Distribution

- [Timeline stream: one window, merged from any number of streams](timeline-stream.md)
- [From saved to ready: where the milliseconds go](shield-fetch.md)
- [Hedged fetches, and the handshake storm that they caused](hedging.md)
- [Fanning a segment out to a region's edges](fan-out.md)
- [Fetching from a distant origin](distant-origin.md)
- [Feeding 1,000 regions from one origin](shield-tree.md)
- [Transport and credentials between nodes](node-transport.md)
- [A node whose link loses a fifth of its packets](lossy-edge.md)

### Steering and placement

- [Placing a flash crowd on 2-second reports](placement.md)
- [Spilling to other regions](region-spill.md)
- [Moving viewers after the join](rebalancing.md)
- [One rule for leaving an edge](who-moves.md)
- [Steering by network quality](network-quality.md)
- [A region that loses its backbone](cut-off-region.md)
- [Viewers leave a slow edge only for a measurably faster one](shield-transfer-times.md)
- [Finding a steering node's neighbors among 1,000 regions](neighbor-discovery.md)
- [Polling dead and unlisted edges](dead-peer-polling.md)
- [Edges that other files do not list](unlisted-edges.md)
- [Mapping addresses to regions and countries](client-map.md)
- [Placements per steering core](steering-throughput.md)
- [Overflow to a CDN](overflow.md)

### The join over UDP

- [The first picture from steering](first-part.md)
- [Parts, and the buffer that an early start leaves](parts.md)
- [The rest of the first segment](global-repair.md)
- [Repeating a join before its answer is due](join-retransmission.md)
- [When a join asks another node](join-hedging.md)
- [A network's prior that one viewer cannot change](network-prior.md)

### Rate control and repair

- [Finding a viewer's rate without being told](rate-controller.md)
- [Erasure code: one repair symbol at a time](erasure-code.md)
- [How much repair to send in advance](repair-share.md)
- [Sharing a bottleneck with TCP](sharing-with-tcp.md)
- [Sharing a link behind PIE and CoDel, and beside BBR](queue-management.md)
- [One budget, and finding the real uplink](shared-budget.md)
- [The uplink estimate under pauses](uplink-estimate.md)
- [The uplink estimate as a filter and four states](uplink-states.md)
- [An estimator for each bottleneck](bottlenecks.md)
- [Ordering transfers on a full edge](edge-scheduling.md)
- [Control messages that displace media](control-traffic.md)
- [Ablation of the delivery rules](delivery-ablation.md)

### Edge throughput

- [What is left between an edge core and its targets](core-throughput.md)
- [What an edge core spends its time on](edge-send-path.md)
- [Symbols that are the same for every viewer](identical-symbols.md)
- [Sending a burst without a copy](zero-copy.md)
- [How datagrams reach the kernel](udp-system-calls.md)
- [The cost of one message](message-cost.md)
- [HLS throughput against nginx](hls-throughput.md)
- [Viewers per whole core](whole-core.md)
- [HTTPS viewers and the egress budget](tcp-egress.md)
- [What checkpoints, their copies and the supervisor cost a request](checkpoint-cost.md)
- [What an HLS request costs in the handler](hls-request-cost.md)
- [An edge's requests without net/http's server](request-loop.md)
- [The cost of a request: targets and results](request-cost.md)

### Admission and overload

- [One session model on the edge](session-model.md)
- [CPU time as capacity](cpu-headroom.md)
- [No collapse under overload](overload.md)
- [Fixed shares for unadmitted work](overload-shares.md)
- [A separate queue and share for attach requests](attach-queue.md)
- [Slots of HLS players that have left](departed-players.md)
- [HLS viewers under the edge's cap](hls-on-a-shared-edge.md)

### Stock players

- [One presentation and one renderer](presentation-model.md)
- [What a stock player can decode](stock-players.md)
- [A shorter HLS join](hls-join.md)
- [The floor of an HLS join, and what lies above it](hls-join-floor.md)
- [The slowest HLS joins, packet by packet](hls-join-tail.md)
- [Where a stock player starts](hls-start-position.md)
- [Stock players on radio links](hls-deadlines.md)
- [An HLS viewer whose link slows](hls-slowed-links.md)
- [Lowering and moving stock HLS players](hls-moves.md)
- [Who serves the steering manifest](hls-manifest-server.md)
- [Live stock players after a pause](live-after-pause.md)
- [Playlists and planned stops for Media3](media3-rules.md)
- [Pause and rewind](pause-and-rewind.md)
- [Where a replay playlist begins](replay-window-start.md)
- [I-frame playlists](iframe-playlists.md)
- [DASH from the saved segments](dash.md)
- [Shorter repairs in an HLS join](hls-join-losses.md)

### Failover

- [Telling a dead edge from a lossy link](failover-detection.md)
- [An edge that is slow, but never silent](slow-edge.md)
- [Service addresses](service-addresses.md)
- [Connections that survive the edge's process](connection-checkpoints.md)
- [Finishing a failed machine's responses](finishing-responses.md)
- [Connections that have had no response](unanswered-connections.md)
- [Takeovers with little room](takeover-with-little-room.md)
- [Built-in players and a lost region](lost-region-and-built-in-players.md)
- [Restarting every node during a match](rolling-restart.md)

### Native viewers and the gateway

- [Where the playhead stands](playhead.md)
- [A position is a sequence number](viewer-position.md)
- [The viewer's phases, and which special cases remain](viewer-phases.md)
- [The lag limit behind an edge that has lost the timeline](lag-behind-stale-edge.md)
- [What the Go client does when UDP is blocked](http-fallback.md)
- [The client's CPU time](client-cpu.md)
- [The loopback HLS gateway](gateway.md)
- [The gateway gives each segment its own audio](gateway-audio-alignment.md)

### The browser player

- [The browser player](browser-player.md)
- [One engine, one watchdog and one failover in the browser](browser-sources.md)
- [The browser player's routing and replays](browser-routing.md)
- [The transport for browsers, and its cost](browser-transport.md)

### Security and rights

- [Key rotation and strict configuration](key-rotation.md)
- [When a session ends](session-end.md)
- [Counting a subject's sessions across the fleet](session-limit.md)
- [Revocation](revocation.md)
- [What HTTP, TLS and Linux require of the listeners](listener-conformance.md)

### Operations

- [The dashboard](dashboard.md)
- [What viewers see](viewer-figures.md)
- [Session records for billing](session-records.md)
- [A reload that cannot empty the fleet](staged-reload.md)
- [Rehearsing against a running deployment](rehearsal.md)

### Benchmarks

- [The load generator: 50 Gbit/s through the real client](load-generator.md)
- [Checking the promises online, for every viewer](checker.md)
- [Stock HLS players in the benchmark](hls-viewers.md)
- [Three models of a built-in player](built-in-player-models.md)
- [An edge's egress queue, shared by threads that run at different times](egress-queue.md)
- [Impairing the network between servers](server-network-emulation.md)
- [75 edges on each core](idle-cost.md)

## Measurements

- [The baseline](baseline.md)
- [Comparing with nginx and BBR behind the same links](peer-lossy-links.md)
- [One region between machines](one-region.md)
- [One region's whole audience between machines](one-region-broadcast.md)
- [The scaled cup final saturates one machine](scaled-cup-final.md)
- [Running 2,400 edges and 6.6 million viewers](scale.md)
- [The cup final with every viewer on another machine](cup-final-between-machines.md)
- [Results of versions 0.5.0 and 0.5.1](earlier-results.md)
- [Where the time goes](where-the-time-goes.md)
- [The operator's steps in the fault campaign](campaign-operator-rounds.md)
- [One test for every path and denial](rights-matrix.md)

## Audits and reviews

- [The audit of the fixes after 0.6.0](audit-after-0.6.0.md)
- [The audit of 0.6.0](audit-release.md)
- [A review of the last changes of 0.6.0](release-review.md)
- [The reproduction scripts of earlier bugs, on 0.6.0](reproduction-scripts.md)
- [An independent audit of the promises](audit.md)
- [The audit's new faults, and the upgrade](audit-faults.md)
- [Auditing every host](audit-hosts.md)
- [Auditing encrypted channels, forwarding edges and the upgrade](audit-broadcasts.md)
- [Long campaigns on version 0.5.0](audit-final.md)
- [The last long campaigns of 0.5.1](campaign-final-runs.md)
- [Three checks of the campaign misread the record](campaign-check-corrections.md)
- [Making the checker fail on defects that it passed](checker-defects.md)
- [Tests that had been loosened](loosened-tests.md)
- [Tests that were deleted after 0.5.1](deleted-tests.md)
- [Tests that failed on a saturated machine](tests-under-load.md)
- [A second reading of the origin and the publisher](origin-audit.md)
- [Reading the code against what it relies on](dependency-review.md)
- [A maintainer's review](maintainer-review.md)

## Bugs

Each entry has one bug's symptom and cause. The [known issues](../docs/known-issues.md) say which are still open.

### Bugs: ingest

- [AAC with a program_config_element had no filler and no channel count](bug-aac-program-config-element.md)
- [With AES-128, a clean restart of the publisher was a discontinuity](bug-aes-128-publisher-restart-discontinuity.md)
- [After a gap, punctual audio came one entry late](bug-audio-after-gap-is-one-entry-late.md)
- [The last audio file before a splice or the end was lost](bug-audio-before-splice.md)
- [A restart near a splice lost audio](bug-audio-lost-after-restart-near-splice.md)
- [A publisher that started at a splice discarded the audio after it](bug-audio-lost-after-start-at-splice.md)
- [A backup's first audio silenced the stream](bug-backup-audio-at-start-silences-stream.md)
- [A backup displaced a healthy encoder without a multivariant playlist](bug-backup-displaces-encoder.md)
- [A burst lost the segments that later uploads had overtaken](bug-burst-loses-overtaken-segments.md)
- [Filler for `cbcs` audio without a `senc` box was decrypted](bug-cbcs-filler-without-senc.md)
- [Clear tracks were late or absent beside AES-128 video](bug-clear-tracks-beside-aes.md)
- [CMAF ingest dropped audio that had its own fragments](bug-cmaf-audio-in-own-fragments.md)
- [A jump of a continuity counter lost two segments](bug-continuity-counter-jump.md)
- [A crash after an initial burst stranded accepted segments](bug-crash-after-initial-burst.md)
- [A crash in a restarted encoder's first segment stops fMP4 (a limit)](bug-crash-in-first-fmp4-segment.md)
- [A cue that a splice had overtaken was lost](bug-cue-overtaken-by-splice.md)
- [A cue was two entries late after a crash](bug-cue-two-entries-late-after-crash.md)
- [DASH push and CMAF ingest misread valid encoders](bug-dash-and-cmaf-declarations.md)
- [A DASH push without a timeline did not end](bug-dash-end-overtakes-segments.md)
- [Dates lead after a stall of both encoders](bug-dates-lead-after-encoder-stall.md)
- [Ingest declared HE-AAC as AAC-LC](bug-declared-he-aac-replaced.md)
- [Segments that were skipped during downtime left no gaps](bug-downtime-without-gaps.md)
- [A source's dropout damaged or discarded intact pictures](bug-dropout-inside-gop.md)
- [A source that dropped frames lost two thirds of its video](bug-dropped-frames-taken-for-outage.md)
- [An encoder that started in a downtime got its predecessor's initialization section](bug-earlier-init-section-after-downtime.md)
- [Early audio without timestamps became gaps](bug-early-audio-without-timestamps.md)
- [An early restart filled a gap of the previous process](bug-early-restart-mixes-runs.md)
- [A restart that changed only the edit list had no discontinuity](bug-edit-list-restart.md)
- [Segments that a restarted encoder's playlist overtakes are discarded](bug-encoder-restart-discards-overtaken-segments.md)
- [An encoder's restart during a pause of the publisher lost segments](bug-encoder-restart-in-pause.md)
- [A long outage of an encrypted stream left no gaps](bug-encrypted-outage-without-gaps.md)
- [An overtaken playlist cancelled the end of a stream](bug-end-cancelled-by-older-playlist.md)
- [The Go client repeated an `End` after a track change](bug-end-repeats-after-track-change.md)
- [ffmpeg with fMP4 exits if it starts while the publisher is down (a limit)](bug-ffmpeg-exits-if-fmp4-starts-without-publisher.md)
- [A filled audio gap changed its listed duration](bug-filled-audio-gap-changes-duration.md)
- [Filler for AV1 in short fragments repeated an inter frame](bug-filler-of-short-fragments.md)
- [The first entry had other track names than the rest](bug-first-entry-has-other-track-names.md)
- [A rendition's first upload after a downtime overtakes segments that stay gaps](bug-first-upload-overtakes-two-segments.md)
- [An fMP4 stream with a track title never started](bug-fmp4-unknown-boxes.md)
- [A backup's hung upload stopped the encoder on air](bug-hung-init-upload.md)
- [Encoders with equal names and timestamps were mixed](bug-indistinguishable-encoders.md)
- [A long encrypted segment ended the publisher](bug-ingest-panic.md)
- [A trailing slash in the channel's URL dropped every upload](bug-ingest-trailing-slash.md)
- [Advertisements evicted the program's initialization sections](bug-init-section-evicted.md)
- [fMP4 needs an initialization section that the publisher has received (a limit)](bug-init-section-never-received.md)
- [A killed encoder's last audio was missing without a gap](bug-killed-encoder-leaves-no-audio-gap.md)
- [A takeover ignored the lag that an encoder gained after a discontinuity](bug-lag-forgotten-after-discontinuity.md)
- [A lagging rendition makes the publisher drop a restarted encoder's first segment](bug-lagging-rendition-drops-restarted-encoder-segment.md)
- [The last audio file was lost if it outlasted its video](bug-last-audio-outlasts-video.md)
- [A restart turned late and repeated files into new entries](bug-late-and-repeated-files-after-restart.md)
- [Late audio and cues were lost before a splice or the end](bug-late-audio-before-splice.md)
- [Late audio was listed as a gap and again as a file](bug-late-audio-listed-twice.md)
- [A shutdown between two late audio files lost the second](bug-late-audio-split-by-shutdown.md)
- [Late cues of a failed encoder were lost](bug-late-cues-of-failed-encoder.md)
- [A late or lost segment lost its tags, and misplaced or lost others](bug-late-or-lost-segment.md)
- [One late subtitle file delayed every later cue](bug-late-subtitle-file-delays-all-cues.md)
- [An upload that was 11 s late became the live picture](bug-late-upload-published-as-live.md)
- [A channel on air yielded to the 65th](bug-live-channel-evicted.md)
- [Audio files that outlast a video segment became gaps](bug-long-audio-files-lost.md)
- [Long encrypted audio files followed gaps for their own time](bug-long-encrypted-audio-follows-its-gaps.md)
- [The backlog of a long pause loses overtaken files](bug-long-pause-loses-overtaken-files.md)
- [Encrypted segments became gaps when the encoder made them longer](bug-longer-encrypted-segments.md)
- [One lost upload after an encoder's restart moved the dates back](bug-lost-upload-returns-to-crashed-session.md)
- [Each low-latency part counted as an error](bug-low-latency-parts-counted-as-errors.md)
- [A new encoder inherited the lag of its predecessor](bug-new-encoder-inherits-lag.md)
- [A late rendition's old segments are saved after those of the restarted encoder](bug-old-segments-follow-restarted-encoder.md)
- [An outage of both encoders left no gaps](bug-outage-of-both-encoders.md)
- [A segment overlapped its predecessor by one frame](bug-overlap-at-discarded-keyframe.md)
- [Segments above 15.5 MiB became gaps](bug-oversize-segment.md)
- [An audio file that its successor had overtaken was lost](bug-overtaken-audio-file.md)
- [A restarted publisher discarded late files that a later one had overtaken](bug-overtaken-files-lost-after-restart.md)
- [An overtaken first segment was lost](bug-overtaken-first-segment.md)
- [A long pause discarded segments that were only waiting](bug-pause-expires-waiting-segments.md)
- [Playlists with a base URL matched no upload](bug-playlist-base-url.md)
- [A playlist with CR line endings is ignored](bug-playlist-with-cr-is-ignored.md)
- [A pull trusted the origin's sequence numbers](bug-pull-trusts-numbers.md)
- [A replica was ready without a saved segment](bug-ready-without-a-segment.md)
- [Renamed audio tracks changed a live playlist's numbers](bug-renamed-audio-changes-numbers.md)
- [A restart with continued numbers lost audio or its discontinuity](bug-restart-with-continued-numbers.md)
- [A restarted encoder was withheld for 6 s](bug-restarted-encoder-withheld.md)
- [A restarted encoder's AES-128 segment fills a gap of an earlier downtime](bug-restarted-encrypted-encoder-fills-old-gap.md)
- [A retried upload went on air again](bug-retried-upload-aired-again.md)
- [A retry after EXT-X-ENDLIST was broadcast again](bug-retry-after-endlist.md)
- [A restarted publisher put a new encoder's files into the previous one's gaps](bug-saved-gaps-take-files-of-next-encoder.md)
- [A second multivariant playlist dropped renditions](bug-second-multivariant-playlist.md)
- [A second SCTE-35 section in a packet kept its old time](bug-second-splice-in-a-packet.md)
- [Segments that were listed over 10 s earlier were dropped](bug-segments-listed-early.md)
- [Encrypted segments that differed only in their query got false gaps](bug-segments-named-by-query.md)
- [Segments with their own initialization section vanished](bug-self-initializing-segments.md)
- [The second group that named a playlist was empty](bug-shared-track-playlist.md)
- [A short video dropout shortened the timeline](bug-short-dropout-shortens-timeline.md)
- [A standby repeated the last two segments of a stream](bug-short-last-segment-repeated.md)
- [Two short runs in turn were taken for simultaneous encoders](bug-short-runs-are-regrouped.md)
- [One subtitle file hung its channel](bug-simultaneous-cues-hang-channel.md)
- [One long AES-128 segment becomes gaps (a limit)](bug-single-long-encrypted-segment.md)
- [One slow or overtaken upload at the start silenced a stream](bug-slow-first-upload-silences-stream.md)
- [A spare publisher could not end a stream with separate audio](bug-spare-publisher-cannot-end-stream.md)
- [A split MPEG-TS segment got other packet IDs](bug-split-packet-ids.md)
- [The browser player showed an advertisement 2 s early](bug-stale-playlist-misplaces-splice.md)
- [A stall of both encoders lost segments](bug-stall-of-both-encoders-loses-segments.md)
- [Subtitles of a standby or an earlier encoder went on air](bug-subtitles-of-another-encoder.md)
- [Audio that trails its video was a gap after each splice](bug-trailing-audio-gap-after-splice.md)
- [A restart moved a lagging AES-128 rendition by one entry](bug-undated-encrypted-rendition.md)
- [A takeover lost or repeated as much as the source had once paused](bug-uneven-source-stays-behind.md)
- [An encrypted segment that no playlist lists is discarded (a limit)](bug-unlisted-encrypted-segment.md)
- [An accepted segment was lost if its encoder crashed](bug-unlisted-waiting-segment.md)
- [An upgrade discarded the separate audio of an MPEG-TS channel](bug-upgrade-loses-audio.md)
- [An upgrade renumbered a running HLS replay](bug-upgrade-renumbers-replay.md)
- [An upgrade silenced HLS players of an encoder without a multivariant playlist](bug-upgrade-silences-players.md)
- [A publisher's restart lost uploads that it had answered](bug-waiting-uploads-lost.md)
- [WebVTT cues become the header](bug-webvtt-cues-become-header.md)
- [Cues were sent under another file's timestamp map](bug-webvtt-timestamp-map.md)
- [A wrong ingest token got status 401](bug-wrong-ingest-token-status.md)
- [Segments were saved with another process's initialization section](bug-wrong-init-section.md)
- [The last audio file was lost silently if it began at the end of the video (partly open)](bug-audio-beyond-last-entry.md)
- [The first entry of a DASH push lacked a rendition](bug-first-mpd-between-renditions.md)
- [A pull's move left a gap in a healthy rendition](bug-pull-moves-between-renditions.md)
- [A pull never fetched a skipped segment again](bug-pull-never-retries-skipped-segment.md)
- [Each track of a pull could change the server](bug-pull-server-selection.md)
- [A pull took a rotating host for a backup](bug-pull-takes-new-host-for-backup.md)
- [A track that returned to a pull joined the backup's session](bug-returning-track-joins-old-session.md)
- [Separate audio is dropped while the video has stopped (open)](bug-audio-without-video.md)
- [A crash lost the open segment of a long CMAF request](bug-crash-loses-open-cmaf-segment.md)
- [A CMAF encoder that restarts within two segments has them discarded (open)](bug-early-cmaf-restart.md)
- [A pull lost its sound when its only server was replaced](bug-pull-added-audio-joins-old-session.md)
- [Three moves and restarts of a pull have no right answer (open)](bug-pull-ambiguous-moves.md)
- [A backup without subtitles was pulled as further renditions](bug-pull-backup-without-subtitles.md)
- [A pull took `EXT-X-GAP` for a delivered segment](bug-pull-counts-gaps-as-media.md)
- [Hanging requests for one track of a pull delayed all tracks](bug-pull-hanging-track.md)
- [A pull lost segments at the end of a stream](bug-pull-loses-segments-at-end.md)
- [A short outage of a pull's primary lost the rendition that the backup lacks](bug-pull-move-drops-rendition.md)
- [After an outage, a pull took a repeated advertisement for its position](bug-pull-repeated-advertisement.md)
- [A rendition that returned to a pulled playlist damaged all tracks](bug-pull-returning-rendition.md)
- [With a backup, a gap in one track of a pull lost later segments and delayed all tracks](bug-pull-waits-at-gaps.md)
- [A segment that was over 10 s late found no gap](bug-segment-over-10-seconds-late.md)
- [Four rules decided whether a key encrypts whole files](bug-whole-file-encryption-rules.md)
- [A gap made a pull take a locked backup for another encoder](bug-pull-gap-hides-locked-backup.md)
- [A gap on a locked backup rewinds an undated pull to an earlier copy of an advertisement](bug-pull-rewinds-to-earlier-advertisement.md)
- [A complete segment of 2.5 s got a false gap](bug-segment-one-frame-too-long.md)
- [A pull lost tracks after an outage across advertisements (partly open)](bug-missed-advertisement-loses-tracks.md)
- [An undated pull lost audio after a move at a splice](bug-pull-loses-audio-after-move-at-splice.md)

### Bugs: origin and publisher

- [A restarted replica forgot that a loss was accepted](bug-accepted-loss-is-forgotten.md)
- [A segment that a suspended replica held was reported as lost](bug-awaited-segment-reported-as-lost.md)
- [An encoder's backlog after an outage was misplaced](bug-backlog-after-outage-is-misplaced.md)
- [A backlog was dated by its arrival](bug-backlog-is-dated-by-its-arrival.md)
- [An end or gaps in a backlog replaced a standby's segments](bug-backlog-keeps-standby-off-air.md)
- [A backlog was never saved on a narrow uplink](bug-backlog-on-narrow-uplink.md)
- [A blocked reader of the events stopped the broadcast](bug-blocked-event-reader.md)
- [A segment with a corrupt inode was never replaced](bug-corrupt-inode-never-replaced.md)
- [A corrupt inode kept a replica or a publisher from starting](bug-corrupt-inode-prevents-start.md)
- [A corrupt spool directory lost segments without gaps](bug-corrupt-spool-directory.md)
- [A crash just after the spool's write broadcast a segment twice](bug-crash-after-spooling-repeats-segment.md)
- [A publisher's downtime shifted all later dates](bug-dates-shift-by-publisher-downtime.md)
- [The replacement of a dead publisher leaves gaps that stall stock players](bug-dead-publisher-leaves-reserved-gaps.md)
- [A discarded end made a publisher ignore the operator's](bug-discarded-end-blocks-end.md)
- [A disconnected publisher cannot fill the other's gaps](bug-disconnected-publisher-cannot-fill-gaps.md)
- [Two disks without a free byte stopped expiry](bug-disks-without-free-bytes.md)
- [`recover` gave up a file's only copy without consent](bug-early-recover-ignores-missing-file.md)
- [A replica with an emptied directory neither recovered nor exited](bug-emptied-directory-never-recovers.md)
- [A takeover between encoders loses an audio file](bug-encoder-takeover-loses-audio-file.md)
- [One entry's encrypted audio stopped a whole backlog](bug-encrypted-backlog-is-refused.md)
- [A stream could not be ended after a crash of the publisher](bug-end-after-publisher-crash.md)
- [A stream ended before a standby publisher could take over](bug-end-before-publisher-takeover.md)
- [The operator's end was ignored after a takeover](bug-end-ignored-after-takeover.md)
- [An entry was published without its file](bug-entry-committed-without-its-file.md)
- [The origin discarded media on an estimate](bug-estimates-discard-media.md)
- [A publisher with a full disk broadcast gaps instead of its standby's segments](bug-full-disk-blocks-standby.md)
- [With full origin disks, the alarm blamed the publisher](bug-full-disks-blame-publisher.md)
- [Two full disks stopped expiry](bug-full-disks-stop-expiry.md)
- [A standby that was far ahead stopped the primary on its publisher](bug-full-standby-blocks-primary.md)
- [The primary's gaps replaced segments that the standby had](bug-gaps-replace-standby-segments.md)
- [Two healthy encoders alternated after a restore](bug-hold-outlasts-lease.md)
- [After a restart, a late rendition was lost or saved in another entry](bug-late-rendition-after-restart-with-empty-spool.md)
- [A takeover lost a late rendition](bug-late-rendition-lost-in-takeover.md)
- [A late rendition was lost while the disk was full](bug-late-rendition-on-full-disk.md)
- [A standby that started late made the primary discard its backlog](bug-late-standby-discards-backlog.md)
- [A reported loss erased the replay window](bug-loss-erases-replay-window.md)
- [One lost file and a dead replica stopped every channel](bug-lost-file-stops-publishing.md)
- [A lost segment was reported as expired, or not at all](bug-lost-segment-reported-as-expired.md)
- [A restart lost the segments in memory without a gap](bug-memory-segments-lost-unmarked.md)
- [A replica that restarted beside an absent one reserved no gaps](bug-no-reservation-beside-absent-replica.md)
- [A dead replica was never suspended under load](bug-no-suspension-under-load.md)
- [One number named two segments after a loss that nobody reported](bug-number-reused-without-witness.md)
- [Locked encoders got different offsets for one input](bug-offsets-belong-to-sessions.md)
- [Replicas of older releases lost files and fields during an upgrade](bug-old-replica-in-quorum.md)
- [An older copy of the spool took new segments for saved ones](bug-older-spool-discards-new-segment.md)
- [An older copy of the spool lost new segments](bug-older-spool-loses-new-segments.md)
- [An older copy of the spool broadcast a waiting segment again](bug-older-spool-repeats-waiting-segment.md)
- [The loss of the oldest spool file left no gap](bug-oldest-spool-file-missing.md)
- [One real-time interval made an encoder's backlog count as live](bug-one-real-time-interval-ends-backlog.md)
- [The origin waits for an operator after two crashes (a limit)](bug-origin-waits-for-operator.md)
- [An overloaded encoder kept the channel from a healthy one](bug-overloaded-encoder-keeps-channel.md)
- [An overtaken segment was lost beside a standby with equal bytes](bug-overtaken-segment-beside-standby.md)
- [A pause of the publisher or its disk replaced a healthy encoder](bug-publisher-pause-takeover.md)
- [Publishing never resumed after `recover --accept-loss`](bug-recovery-refuses-candidates.md)
- [A restore reused numbers that a reachable node remembered](bug-replica-ignores-reachable-witness.md)
- [After a replica's pause, a standby discarded its backlog](bug-replica-pause-shifts-peer-clock.md)
- [A restart after a full disk added gaps](bug-restart-after-full-disk.md)
- [A restore after a wipe used sequence numbers again](bug-restore-after-wipe-reuses-numbers.md)
- [Backups from before a channel's first entry left no gaps](bug-restore-before-first-entry.md)
- [After a restore, replays hung at a late segment](bug-restore-leaves-late-segment-unavailable.md)
- [A restore turned a stream's end into a gap](bug-restore-loses-stream-end.md)
- [A restored origin gave a used number to a held candidate](bug-restore-numbers-held-candidate.md)
- [A restore changed the discontinuities and tracks of listed entries](bug-restore-reshapes-listed-entries.md)
- [A restore used audio sequence numbers again](bug-restore-rewinds-audio-numbers.md)
- [An edge skipped a file that had been copied back](bug-restored-file-stays-lost.md)
- [A restored file made its rendition lose the files after a downtime](bug-restored-rendition-holds-later-files.md)
- [A restarted publisher broadcast its encoder's retries again](bug-retried-backlog-aired-again.md)
- [A restarted publisher saved a segment twice](bug-saved-twice-after-restart.md)
- [Gaps of an earlier loss hid a corrective restore](bug-second-restore-keeps-gaps.md)
- [A locked takeover skipped the rest of a short segment](bug-short-segment-precedes-unknown-standby.md)
- [With several channels, a leader's narrow link froze every viewer](bug-slow-leader-with-many-channels.md)
- [One slow replica stalled the broadcast](bug-slow-replica.md)
- [A corrupt inode kept the publisher from starting](bug-spool-corrupt-inode.md)
- [A restart with a full spool left its losses unmarked](bug-spool-gaps-lost-in-restart.md)
- [An invalid record blocked its channel and filled the spool](bug-spool-invalid-record.md)
- [The spool lost segments without a gap](bug-spool-loss-unmarked.md)
- [The spool limit omitted headers](bug-spool-size-omits-headers.md)
- [A returning publisher broadcast its stale backlog](bug-stale-backlog.md)
- [A crash after a full disk brought back an old initialization section](bug-stale-init-section-after-full-disk.md)
- [A standby's backlog froze the channel](bug-standby-backlog-freezes-channel.md)
- [A standby forgot its encoder's lag in a crash](bug-standby-crash-forgets-lag.md)
- [Both publishers discarded the same segments](bug-standby-discards-unsaved.md)
- [A standby that was never on air ended the stream, and the primary lost its backlog](bug-standby-ends-running-stream.md)
- [A standby on a narrow uplink fell behind](bug-standby-falls-behind.md)
- [A standby saved a gap for a segment that the primary had saved](bug-standby-saves-gap-for-saved-segment.md)
- [A start deleted an unrelated tmp directory](bug-start-deletes-tmp.md)
- [The status reported a suspension before it was committed](bug-suspension-reported-early.md)
- [A synthetic source never caught up with its channel](bug-synthetic-behind-origin.md)
- [A synthetic publisher exited at its spool limit](bug-synthetic-spool-limit.md)
- [A pause of the publisher caused takeovers between healthy encoders](bug-takeover-after-publisher-pause.md)
- [A takeover just after a splice lost trailing audio](bug-takeover-after-splice-loses-audio.md)
- [A takeover lost a short segment](bug-takeover-before-short-segment.md)
- [A takeover from an encoder that had fallen behind lost the difference](bug-takeover-from-delayed-encoder.md)
- [A backup's whole backlog went on air after a pause](bug-takeover-in-pause-repeats-segments.md)
- [A backup encoder's takeover lost trailing audio](bug-takeover-loses-trailing-audio.md)
- [A takeover cannot see a delay that an encoder has from its start](bug-takeover-misjudges-encoder-delay.md)
- [A takeover near a splice lost segments](bug-takeover-near-splice.md)
- [A segment file without read permission was never replaced](bug-unreadable-segment-file.md)
- [A spool disk that takes no write leaves no gaps](bug-unwritable-spool-leaves-no-gaps.md)
- [One upload crashed the replicas or stopped every channel](bug-upload-stops-all-channels.md)
- [A restored origin ignored witnesses whose answers were long](bug-witness-answers-time-out.md)
- [A backlog that returns late stays out of the replay (a limit)](bug-backlog-stays-out-of-replay.md)
- [A long pause of a publisher with two encoders repeats a segment (a limit)](bug-publisher-pause-repeats-segment.md)
- [The alarm for missed media can be false without shared timestamps (a limit)](bug-skew-raises-missed-media-alarm.md)
- [A stream stays open although its standby has ended at the same frame](bug-crashed-encoder-leaves-stream-open.md)
- [A standby that is over 10 s behind does not replace stopped audio](bug-delayed-standby-leaves-audio-stopped.md)
- [An early restart of the primary misaligned a delayed locked standby](bug-early-restart-misaligns-locked-encoders.md)
- [A standby's frames from before a stream's first picture were discarded](bug-frames-before-first-picture.md)
- [A rendition that was always late on both locked encoders was kept twice](bug-late-rendition-is-kept-twice.md)
- [After a publisher's restart from an old disk, gaps repeated saved time](bug-old-disk-repeats-gaps.md)
- [After a restore, a restarted locked encoder stayed off air](bug-restore-holds-restarted-encoder-off-air.md)
- [A restore lost revocations although a shield kept running](bug-restore-loses-revocations.md)
- [After a restore, a delayed locked standby repeated what viewers had played](bug-restore-repeats-locked-standby.md)
- [The second of three locked clips was discarded](bug-second-locked-clip-is-discarded.md)
- [A second `recover --accept-loss` archived the newer branch](bug-second-recovery-archives-newer-branch.md)
- [A panic in one channel's selection would stop all replicas for good](bug-selection-panic-stops-all-replicas.md)
- [Audio that stopped in the common input moved the channel to a delayed standby](bug-silent-input-moves-channel.md)
- [A standby's audio file was discarded although the channel had only filler for it](bug-standby-audio-is-discarded.md)
- [A standby's end in a pause of the input ended a running stream](bug-standby-end-in-pause-ends-stream.md)
- [A standby's file was discarded although the channel had only filler for it](bug-standby-rendition-is-discarded.md)
- [One entry had no sound before a standby replaced stopped audio](bug-stopped-audio-leaves-silent-entry.md)
- [A standby's audio is discarded if the channel has filler beside another file](bug-filler-beside-file-discards-standby-audio.md)
- [A restore that follows a wipe ends every session again (open)](bug-restore-after-wipe-ends-sessions.md)
- [After a restore, the selection compared the wall clocks of two replicas](bug-restore-compares-replica-clocks.md)
- [A restore turned the backups' last segment into a gap](bug-restore-drops-last-backed-up-segment.md)
- [A restore dropped a segment that was acknowledged just before the backups](bug-backup-precedes-commit-index.md)
- [A publisher reused connections that a firewall had lost](bug-publisher-reuses-lost-connections.md)
- [A locked standby on the primary's publisher was taken for its replacement](bug-common-publisher-misaligns-locked-standby.md)
- [Saves fall behind if one of two surviving replicas has a slow disk (open)](bug-slow-survivor-delays-saves.md)
- [A test of a blocked reload failed after a slow restart](bug-blocked-reload-test-needs-its-segment.md)

### Bugs: edges, shields and steering

- [One full access link made idle edges refuse viewers of other networks](bug-access-link-taken-for-uplink.md)
- [A full link with several prefixes evicted viewers of other networks](bug-clean-viewers-evicted.md)
- [A clock difference between edges moved steered HLS players](bug-clock-difference-moves-hls-viewers.md)
- [Connections were neither finished nor reset](bug-connections-hang-after-takeover.md)
- [Load reports that were always late made a surge herd](bug-constant-report-delay-herds.md)
- [Delayed heartbeats hid a slow link](bug-delayed-heartbeats-hide-slow-link.md)
- [An edge at its CPU limit stopped the HLS viewers that it had](bug-edge-collapses-at-cpu-limit.md)
- [An edge needed twice the documented memory](bug-edge-memory-exceeds-cache-sizes.md)
- [A healthy edge took itself for slow after an outage of the origin](bug-edge-slow-after-origin-outage.md)
- [An edge does not recover after other processes have saturated its core](bug-edge-stays-overloaded-after-sharing-core.md)
- [An expired segment hid a saved one with the same bytes](bug-expired-encoding-hides-equal-bytes.md)
- [After a shield died, viewers stayed on an edge that could not fetch](bug-faulty-edge-after-shield-failure.md)
- [The first cut of a nearly idle edge had no effect](bug-first-cut-without-effect.md)
- [An edge exceeded its capacity when a peer's pause ended](bug-forwarding-exceeds-capacity.md)
- [Forwarding over a path that reorders packets exceeded the capacity](bug-forwarding-retransmissions-exceed-capacity.md)
- [The CDN failed when small edges were full](bug-full-edges-refuse-live-pulls.md)
- [Probes kept a backlog from clearing](bug-full-shared-link-collapses.md)
- [Pauses of a host cut a healthy uplink's capacity](bug-host-pauses-cut-capacity.md)
- [Hung shields made healthy edges send their viewers away](bug-hung-shields-isolate-edge.md)
- [One waiting viewer kept an edge from finding its narrowed uplink](bug-idle-prefix-blocks-cut.md)
- [Idle sessions kept their share of an edge](bug-idle-sessions-hold-grants.md)
- [Viewers froze while an idle viewer delayed a capacity cut](bug-idle-viewer-delays-cut.md)
- [Large timelines never loaded](bug-large-timelines-never-load.md)
- [The first edge to notice lossy shields sends its viewers away](bug-lossy-shields-move-viewers.md)
- [A viewer leaves a healthy edge after an outage of its own link](bug-lossy-viewer-leaves-healthy-edge.md)
- [After a move to HTTPS, the edge waited for symbols that the old path had dropped](bug-lost-symbols-count-for-new-path.md)
- [HLS viewers waited over 5 s when an uplink narrowed](bug-narrowed-uplink-stalls-hls-viewers.md)
- [Viewers waited over 5 s when an uplink narrowed sharply](bug-narrowed-uplink-stalls-viewers.md)
- [An edge exceeded its capacity as its isolation ended](bug-node-traffic-exceeds-capacity.md)
- [One viewer's loss reports cut an edge's capacity](bug-one-viewer-cuts-uplink-estimate.md)
- [A takeover's orphans waited behind its new connections](bug-orphans-wait-behind-new-connections.md)
- [Edges that had lost capacity refused the CDN's live pulls](bug-overfull-edges-refuse-live-pulls.md)
- [Requests without a token stalled new HTTPS viewers](bug-overhead-queue.md)
- [Idle connections of many addresses closed the encoder's connections](bug-parallel-connections-closed.md)
- [A rebalanced viewer could not fail over while steering was down](bug-rebalanced-viewer-without-failover.md)
- [Rebalancing overfilled its destination](bug-rebalancing-overfills.md)
- [Viewers move after the shields have recovered](bug-recovered-shields-move-viewers.md)
- [A refused viewer could still evict others](bug-refused-request-evicts.md)
- [A removed edge kept running and getting viewers](bug-removed-edge-keeps-viewers.md)
- [A removed edge got viewers again after steering restarted](bug-removed-edge-returns.md)
- [A restarted edge offered a removed edge to HLS players](bug-restarted-edge-offers-removed-edge.md)
- [A restore lost a stream's end after the shields had restarted](bug-restarted-relay-forgets-stream-end.md)
- [Restored connections blocked the next listener for a minute](bug-restored-sockets-block-listeners.md)
- [Stalled HTTPS connections that resumed together exceeded the capacity](bug-resumed-connections-exceed-capacity.md)
- [Unanswered attach requests kept a saturated edge from recovering](bug-retries-keep-edge-saturated.md)
- [A saturated edge recovers slowly from a pause or a flood of joins](bug-saturated-edge-does-not-recover.md)
- [A full link with several address prefixes lowered other viewers' renditions](bug-several-prefixes-lower-clean-viewers.md)
- [Viewers behind one full link stalled instead of lowering their quality](bug-shared-link-stalls.md)
- [An overloaded node gives HLS viewers no answer](bug-shed-hls-viewer-gets-no-answer.md)
- [An edge left hung shields late after an outage of the origin](bug-shield-search-backs-off.md)
- [An edge with many address prefixes did not find a slightly narrow uplink](bug-slightly-narrow-uplink-is-not-found.md)
- [An edge with a slow link took viewers again after 10 s](bug-slow-edge-returns-early.md)
- [One shield that stayed slow exhausted the hedges](bug-slow-shield-exhausts-hedges.md)
- [Saved segments were answered as gaps, and lost ones as present](bug-stale-entry-caches.md)
- [Forwarding and CDN pulls starved admitted viewers](bug-transfers-without-a-share.md)
- [Two viewers' loss reports cut an edge's capacity](bug-two-viewers-cut-uplink-estimate.md)
- [Steering chose an added edge that was not running](bug-unstarted-edge-gets-viewers.md)
- [Unused joins made a surge herd](bug-unused-joins-cause-herding.md)
- [The uplink estimate rises while the uplink stays congested](bug-uplink-estimate-rises-during-congestion.md)
- [Loss on the viewers' own links cut the edge's capacity](bug-viewer-loss-cuts-capacity.md)
- [Viewers left healthy edges during an outage of the origin](bug-viewers-leave-edges-without-quorum.md)
- [A restarted node forgot a recent channel](bug-window-evicts-recent-channel.md)
- [The write timeout cut a long blocking reload before its refusal](bug-write-timeout-before-refusal.md)
- [A loss of most CPU time for 2 s shed viewers](bug-brief-cpu-shortage-sheds-viewers.md)
- [Pipelined health checks starved an edge's viewers](bug-health-checks-starve-viewers.md)
- [A reset connection crashed the successor](bug-reset-connection-crashes-successor.md)
- [A takeover spent its successors' CPU time on needless work](bug-takeover-saturates-successors.md)
- [An edge kept its wrong clock after a correction](bug-edge-keeps-wrong-clock.md)
- [A failed path between two regions moves all HLS viewers of one](bug-failed-path-between-regions-moves-viewers.md)
- [A slow TLS handshake that failed had no readable alert](bug-garbled-alert-after-slow-hello.md)
- [A client that half-closed its connection got no answer](bug-half-closed-client-gets-no-answer.md)
- [An edge that was saturated by handshakes offered room, and then shed the viewers that it got](bug-handshake-queue-hides-saturation.md)
- [Segments of 4 s arrive over 5 s apart](bug-long-segments-arrive-late.md)
- [With one shield, viewers stay on an edge whose feed is narrow](bug-single-shield-hides-slow-feed.md)
- [Successors took a takeover for a lack of capacity, and its viewers for newcomers](bug-successors-misjudge-a-takeover.md)
- [A mass rewind makes a healthy edge leave as slow](bug-rewind-makes-edge-slow.md)
- [Audio that passed a splice first put two renditions into different periods](bug-audio-ahead-splits-renditions.md)
- [The reset of a backlog depended on the number of successors, not on their quorum](bug-backlog-reset-ignores-quorum.md)
- [`BANDWIDTH` can be below the peak bitrate (open)](bug-bandwidth-below-peak.md)
- [The campaign expected a skipped segment's audio from a gateway](bug-campaign-expects-audio-of-skipped-segment.md)
- [A clip with two offsets had one segment too many](bug-clip-has-surplus-segment.md)
- [Only the replica with the right log reported a conflict, and it looked empty](bug-conflict-reported-by-one-replica.md)
- [`TestConnectionsSurviveTheEdgesProcess` failed on a busy machine](bug-connection-test-leaves-slow-edge.md)
- [A cut-off edge held a pinned player's request, and then answered 503](bug-cut-off-edge-fails-pending-segment.md)
- [After a change to a leader whose clock is ahead, punctual entries become gaps](bug-leader-clock-skips-punctual-entries.md)
- [At filler with separate audio, the browser player can freeze for 3 s](bug-page-freezes-at-filler.md)
- [The nodes of a paused supervisor stayed ready without their addresses](bug-paused-supervisor-leaves-node-ready.md)
- [The campaign asked the origin for filler that no entry had listed](bug-readback-asks-for-unlisted-filler.md)
- [A restart or takeover cuts some responses (open)](bug-responses-without-checkpoints.md)
- [The browser player's seek into filler skipped media of another rendition](bug-seek-into-filler-skips-media.md)
- [A takeover repeats or omits an audio file if one encoder's audio is late](bug-takeover-misaligns-late-audio.md)
- [A UDP join shows its claims, and tickets have no forward secrecy (open)](bug-udp-join-is-readable.md)
- [The campaign's upgrade reported its own restart of the encoders](bug-upgrade-campaign-omits-encoder-restart.md)
- [Media3 and GStreamer had no clock on the CDN](bug-utc-timing-on-cdn.md)
- [Native joins are refused while the supervisors of all edges are paused](bug-paused-supervisors-refuse-native-joins.md)
- [A machine that serves a share resets its backlog, although the others are a quorum](bug-share-server-resets-backlog.md)
- [A few HLS joins went to another region although their own had room](bug-joins-go-to-another-region.md)
- [A refused connection gave its address one more needed connection](bug-refused-connection-raises-needed-count.md)
- [A replaced timeline stream hid a slow link](bug-replaced-feed-hides-slow-link.md)
- [Steering's clock decided when a native viewer could be rebalanced](bug-steering-clock-blocks-rebalancing.md)
- [An edge leaves as slow after a cut of under 1 s (open)](bug-short-cut-makes-edge-slow.md)
- [A crash silently lost the second part of a split segment (partly open)](bug-crash-loses-part-of-split-segment.md)
- [A ladder with two frame rates gets a false gap (open)](bug-half-rate-ladder-gets-false-gap.md)
- [The browser player freezes if only the multiplexed audio stops for over 10 s (open)](bug-page-freezes-at-long-audio-dropout.md)

### Bugs: replays

- [A replay of an ended stream moved between healthy edges](bug-ended-replay-moves-between-healthy-edges.md)
- [One gap stopped replay while the origin had no quorum](bug-gap-blocks-replay-without-quorum.md)
- [An idle edge refused the CDN's replay pulls](bug-idle-edge-refuses-replay-pulls.md)
- [A change of language stopped a replay of the first half](bug-language-change-stops-first-half-replay.md)
- [A moved replay counts as stalled](bug-moved-replay-counts-as-stalled.md)
- [A change of rendition freezes a replay of the first half](bug-rendition-change-freezes-ended-replay.md)
- [A replica's repair stops the replays of its region](bug-repair-starves-replay.md)
- [A replay by date started at the wrong segment](bug-replay-by-date-start.md)
- [A replay counts the next stream twice](bug-replay-counts-next-stream-twice.md)
- [A browser's replay loads the next stream only when its buffer is empty](bug-replay-empties-buffer-between-streams.md)
- [A seek to time 0 froze a replay in the browser player](bug-replay-freezes-at-seek-to-time-zero.md)
- [A browser's replay froze at the gaps before another stream](bug-replay-freezes-before-final-gaps.md)
- [The browser player's replay had a later stream's tracks if their dates overlapped](bug-replay-has-wrong-tracks-if-dates-overlap.md)
- [A browser's replay takes a waiting edge for a hung one](bug-replay-leaves-edge-in-origin-outage.md)
- [A browser's replay skipped media after a change of rendition](bug-replay-misaligns-ended-playlists.md)
- [A replay of a freed channel name never ended](bug-replay-of-freed-channel.md)
- [A replay by offset was refused, or started elsewhere](bug-replay-offset-estimate.md)
- [A replay playlist listed segments that gave 404](bug-replay-playlist-lists-expired.md)
- [A replay was renumbered when the end of a stream expired](bug-replay-renumbered-at-expiry.md)
- [A replay playlist renumbered its segments when the next stream began](bug-replay-renumbered-at-restart.md)
- [The browser player's replay skipped a stream after a change of the container](bug-replay-skips-stream-after-container-change.md)
- [A replay started early if its playlist ended before the live point](bug-replay-start-before-format-change.md)
- [A native replay began too early, or not at all, and a return to live lost tags](bug-replay-start.md)
- [Replays started in expired media](bug-replay-starts-in-expired-media.md)
- [A restore made an edge's replay playlist 404 for good](bug-restore-empties-replay-playlist.md)
- [A seek in the browser player lands late if streams' dates overlap](bug-seek-lands-late-if-dates-overlap.md)
- [A replay from the newest segment stayed at the lowest rendition](bug-short-replay-lowest-rendition.md)
- [Replays were resolved against a stale live point](bug-stale-live-point.md)
- [Replays and repairs fill the links of live segments](bug-background-transfers-delay-live.md)
- [A DASH replay that started after a stream's last segment got status 503](bug-dash-replay-starts-after-last-segment.md)
- [A pinned player's replay depended on its session and on two machines' clocks](bug-pinned-replay-follows-ticket-age.md)
- [Steering sends every replay to the one edge that refuses replays](bug-replay-placed-on-refusing-edge.md)
- [Replay viewers stay on an edge whose feed is narrow](bug-replays-stay-on-narrow-feed.md)
- [Shaka Player cuts an ended replay that has an encoder's outage (open)](bug-shaka-cuts-ended-replay-after-outage.md)
- [Shaka Player never ended a replay with an encoder's restart](bug-shaka-never-ends-replay-after-filler.md)
- [Loss on a wide path lowers the limit of replays and repairs](bug-loss-lowers-background-limit.md)
- [A replay in Chromium's own player returned to its start after a cancelled drain](bug-chromium-replay-restarts-after-cancelled-drain.md)
- [Chromium's own player shifted the sound of a replay on a long path](bug-chromium-replay-shifts-sound-on-long-path.md)
- [A restarted edge shortens a pinned player's replay playlist (open)](bug-restarted-edge-shortens-replay.md)

### Bugs: stock players

- [An audio segment exceeded the target duration](bug-audio-exceeds-target-duration.md)
- [Audio stopped or changed its language at a rendition change](bug-audio-name-differs-between-groups.md)
- [Chromium's own player fails after a gateway's skip with late audio](bug-chromium-fails-after-skip-with-late-audio.md)
- [Chromium's own player failed at a gap in MPEG-TS](bug-chromium-fails-at-mpegts-gap.md)
- [Chromium's own player fails in a replay that starts at an encoder's restart](bug-chromium-fails-replay-after-restart-with-late-audio.md)
- [Chromium's own player returned to its start after an encoder's outage](bug-chromium-jumps-back-after-outage.md)
- [Chromium's own player failed at a short last segment](bug-chromium-repeats-short-segment.md)
- [The live stream's end or outage disturbed Chromium's replay](bug-chromium-replay-follows-live-stream.md)
- [Chromium's own player showed a replay with other sound](bug-chromium-replay-has-live-sound.md)
- [Chromium's own player left a replay for the live point](bug-chromium-replay-jumps-to-live.md)
- [Chromium's own player skips a part of a replay after a pause](bug-chromium-skips-pause.md)
- [Chromium's own player failed to start during an encoder's outage](bug-chromium-start-in-outage.md)
- [Chromium's own player failed to start with short audio files](bug-chromium-start-with-short-audio.md)
- [A player changed its language when it moved to a cloned pathway](bug-clone-changes-language.md)
- [DASH lacked rules that HLS has](bug-dash-lacks-rules-of-hls.md)
- [An active date range left the live playlist](bug-date-range-leaves-playlist.md)
- [Date ranges and dates did not reach viewers](bug-date-ranges-dropped.md)
- [A delta update hid a backlog, and replays froze](bug-delta-update-hides-backlog.md)
- [The guide's code joined once for each error](bug-guide-code-repeats-joins.md)
- [The ingest guide's commands let anyone go on air](bug-guide-opens-public-listeners.md)
- [The ingest guide's command showed subtitles 1.4 s early](bug-guide-subtitles-are-early.md)
- [An HLS player that joined a busy edge trailed beyond the lag limit](bug-hls-join-on-busy-edge-exceeds-lag-limit.md)
- [hls.js never starts a replay inside a gap](bug-hls-js-never-starts-replay-in-gap.md)
- [hls.js repeated the last segment before every end](bug-hls-js-repeats-last-segment.md)
- [hls.js went back to an edge that had lost its shields](bug-hls-js-returns-to-isolated-edge.md)
- [Behind the gateway, hls.js drops the segment before a splice](bug-hls-js-skips-when-audio-becomes-late.md)
- [One late upload held hls.js at a low rendition](bug-hls-js-stays-low-after-gap.md)
- [An HLS replay failed on a channel with several streams](bug-hls-replay-across-streams.md)
- [HLS replays omitted the segments of a second restore](bug-hls-replay-hides-second-restore.md)
- [An HLS replay started at the wrong time](bug-hls-replay-start.md)
- [An HLS session kept the timeout of its first target duration](bug-hls-timeout-of-old-target.md)
- [A Spanish playlist served English after an encoder's restart](bug-hls-track-changes-language.md)
- [An outage of the manifest's edge moved the viewers of healthy edges](bug-hls-viewers-leave-healthy-edges.md)
- [Playlists and MPDs took back what they had listed](bug-listed-media-changes.md)
- [Gaps make the browser player join again](bug-live-gaps-cause-rejoin.md)
- [A live playlist listed expired segments](bug-live-playlist-lists-expired.md)
- [A restart with a lower limit stopped pinned players](bug-lower-limit-stops-pinned-players.md)
- [The steering manifest kept a player on a full edge](bug-manifest-keeps-full-backup.md)
- [Steering manifests preferred a removed edge](bug-manifest-keeps-removed-edge.md)
- [mpv, VLC and ffmpeg played a replay at the live point](bug-pinned-players-ignore-replay.md)
- [A placed URL got status 404 from the CDN during an upgrade](bug-placed-url-404-during-upgrade.md)
- [A placed URL still joined after its token key was retired](bug-placed-url-after-retire.md)
- [GStreamer's playbin starts fMP4 late](bug-playbin-starts-fmp4-late.md)
- [hls.js and Shaka Player did not end if the last segment was a gap](bug-players-never-end-at-gap.md)
- [A drain redirected more players than the other edge could take](bug-redirect-overfills-edge.md)
- [A drain stopped a replay in its first 30 s](bug-redirect-restarts-replay.md)
- [A returning HLS player alternated between its edge and a full one](bug-returning-player-alternates-between-edges.md)
- [A reused ID brought back a date range that had passed](bug-reused-date-range-id.md)
- [Behind the gateway, Shaka Player ended a long cue early](bug-shaka-ends-long-cue-early.md)
- [A replay in Shaka Player fails at the gaps of a restore (the player's limit)](bug-shaka-fails-at-gaps-of-restore.md)
- [Shaka Player reports a critical error after a publisher's restart](bug-shaka-fails-at-newest-gap.md)
- [Shaka Player reports a critical error at the takeover by a late standby](bug-shaka-fails-at-reserved-gaps.md)
- [Shaka Player reports error 1011 if its variant changes near a gap](bug-shaka-fails-at-variant-change-near-gap.md)
- [A silent edge of another region stalled Shaka Player's join](bug-shaka-join-waits-for-reserve.md)
- [Shaka Player's sound left the picture after an encoder's restart](bug-shaka-loses-sync-after-restart.md)
- [After an encoder's restart, a change of language shifts Shaka Player's sound](bug-shaka-shifts-sound-at-language-change.md)
- [A live playlist was shorter than three target durations](bug-short-live-playlist.md)
- [Stable IDs appeared twice in one tag](bug-stable-ids-declared-twice.md)
- [The start pathway gave segments other numbers than an edge](bug-start-pathway-numbering.md)
- [The start pathway listed another codec](bug-start-pathway-other-codec.md)
- [Open bugs that follow from a stock player's own behaviour](bug-stock-player-limits.md)
- [A long segment changes the target duration (a limit)](bug-target-duration-changes.md)
- [Two players lose tracks at a change of pathway](bug-tracks-lost-at-change-of-pathway.md)
- [video.js freezes at the first discontinuity after a move](bug-video-js-freezes-after-move.md)
- [video.js freezes at the restart of an MPEG-TS encoder](bug-video-js-freezes-at-encoder-restart.md)
- [A replay in video.js did not pass a gap](bug-video-js-freezes-at-gap.md)
- [video.js froze on a cloned pathway](bug-video-js-freezes-on-clone.md)
- [video.js freezes at a change of language before an encoder's restart](bug-video-js-language-change-before-restart.md)
- [video.js does not report the end of a live stream](bug-video-js-never-ends.md)
- [An encoder's restart freezes VLC, GStreamer and ffmpeg](bug-vlc-freezes-after-restart.md)
- [An encoder's restart stopped VLC in fMP4](bug-vlc-loses-init-section.md)
- [Chromium's own player skipped the files of a long reload](bug-chromium-skips-files-of-a-reload.md)
- [A DASH viewer's clock ran ahead of the media after an outage](bug-dash-clock-after-outage.md)
- [The violations of `broadcast.yaml`](bug-broadcast-violations.md)
- [Built-in players stayed on an edge that was cut off](bug-built-in-player-stays-on-cut-off-edge.md)
- [Chromium's own player fails after a pause between its two tracks (open)](bug-chromium-pauses-between-tracks.md)
- [Chromium's own player started with its sound 2 s ahead](bug-chromium-starts-tracks-at-different-entries.md)
- [dash.js that joined with `dvr` during a pause could not reach the live point (partly open)](bug-dash-clock-behind-backlog.md)
- [A drain's deadline stops ffmpeg although another edge has free slots](bug-drain-deadline-stops-pinned-player.md)
- [Another edge marks as a gap what a built-in player was listed as media (open)](bug-listed-media-becomes-gap-on-other-edge.md)
- [Built-in players fall behind when an uplink narrows during a rewind](bug-narrowed-uplink-lags-built-in-players.md)
- [A lowered DASH viewer failed after its edge's restart](bug-restored-dash-viewer-keeps-init-section.md)
- [Shaka Player had no Content Steering with HEVC in MPEG-TS](bug-shaka-has-no-steering-with-hevc.md)
- [Shaka Player loaded its initialization section from a silent edge](bug-shaka-loads-init-section-from-failed-edge.md)
- [Synthetic segments were part of the real stream after them](bug-synthetic-segments-precede-real-stream.md)
- [On DASH, ffmpeg repeats a live stream's short last segment and never exits](bug-ffmpeg-misses-end-of-live-dash.md)
- [video.js fails a DASH join with `dvr` while the origin is unavailable (open)](bug-video-js-fails-dvr-join-without-origin.md)
- [Chromium's own player shifts separate audio that is cut at other times than the video](bug-chromium-shifts-sound-of-unaligned-files.md)
- [A URL that an MPD had listed became 404 when late audio replaced filler](bug-dash-filler-url-disappears.md)
- [An edge whose clock was ahead listed punctual entries as gaps](bug-edge-clock-skips-punctual-entries.md)
- [A long entry misplaces players that join later with `dvr` or a replay (open)](bug-long-entry-misplaces-later-joins.md)
- [Chromium's own player failed when its edge lost its feed](bug-chromium-fails-on-cut-off-edge.md)

### Bugs: CDNs

- [One request took the CDN down](bug-cdn-marks-all-edges-down.md)
- [A rotation of the authority turned the CDN off](bug-cdn-probe-ignores-rotation.md)
- [Invented track names bypassed the CDN's cache](bug-cdn-pull-track-names.md)
- [The CDN's first pulls evicted playing viewers](bug-cdn-pulls-evict-viewers.md)
- [A viewer of the CDN lost its audio after a renaming](bug-cdn-renamed-track-expires.md)
- [A paused replay on the CDN lost segments](bug-cdn-replay-skips-after-pause.md)
- [The CDN served a rehearsal's bytes](bug-cdn-serves-earlier-timeline.md)
- [GStreamer jumped back in the replay of an ended stream on the CDN](bug-gstreamer-jumps-back-on-cdn.md)
- [Invented clip names on the CDN overloaded an edge](bug-invented-clip-names.md)
- [The steering manifest kept a player on a dead CDN](bug-manifest-keeps-dead-cdn.md)
- [A placed viewer was refused although the CDN worked](bug-placed-viewer-refused-despite-cdn.md)
- [A starting edge answered the CDN with 404](bug-starting-edge-answers-cdn-404.md)

### Bugs: native viewers, the gateway and recordings

- [Clients got no audio beside the largest segments](bug-audio-beside-largest-segment.md)
- [A native viewer depended on one lookup of steering's names](bug-client-steering-names.md)
- [Conversion to MPEG-TS dropped emsg boxes other than ID3](bug-conversion-drops-other-emsg.md)
- [Conversion to MPEG-TS failed, shifted times and dropped ID3 tags](bug-conversion-to-mpegts.md)
- [Audio and subtitle playlists had no cue tags](bug-cue-tags-in-track-playlists.md)
- [The HTTPS fallback was late if large datagrams began to drop within a transfer](bug-datagrams-dropped-within-transfer.md)
- [The gateway and the mobile player kept a denied token](bug-denied-token-is-kept.md)
- [An expired start sequence played other content](bug-expired-start-sequence.md)
- [Viewers left UDP after several jumps](bug-false-udp-fallback-after-jumps.md)
- [One unanswered request for the first token hung the gateway](bug-first-token-request-hangs.md)
- [One lost upload ended the recording of a ladder with two codecs](bug-gap-in-lowest-codec-ends-recording.md)
- [Chromium's own player behind the gateway missed the first segment](bug-gateway-chromium-start.md)
- [Script players behind the gateway fail at an early dropout of late audio](bug-gateway-dropout-of-late-audio.md)
- [The gateway dropped a running date range from its live playlist](bug-gateway-drops-date-range.md)
- [ffmpeg behind the gateway showed a corrupt picture of encrypted fMP4](bug-gateway-encrypted-renditions.md)
- [The gateway failed at a rendition with embedded audio](bug-gateway-ends-at-rendition-with-embedded-audio.md)
- [The gateway's playlists broke at a change of container or audio layout](bug-gateway-format-change.md)
- [GStreamer behind the gateway showed a corrupt picture of fMP4](bug-gateway-gstreamer.md)
- [The gateway answered 410 when late audio became embedded](bug-gateway-late-audio-becomes-embedded.md)
- [Late audio that dropped out right after the join never played behind the gateway](bug-gateway-late-audio-drops-out-after-join.md)
- [Late audio stopped browsers behind the gateway](bug-gateway-late-audio-stops-chromium.md)
- [The gateway omitted closed captions and VIDEO-RANGE](bug-gateway-omits-captions.md)
- [A replay behind the gateway lost frames](bug-gateway-replay-loses-frames.md)
- [Script players fail in a gateway replay that starts in an audio dropout](bug-gateway-replay-starts-in-audio-dropout.md)
- [The gateway offered old segments after its idle timeout](bug-gateway-resumes-with-stale-segments.md)
- [hls.js behind the gateway misplaced cues after a change of rendition](bug-gateway-subtitle-time.md)
- [Shaka Player froze behind the gateway when the subtitle track ended](bug-gateway-subtitles-end.md)
- [A join at the beginning of an audio dropout never played behind the gateway](bug-gateway-takes-audio-gap-for-late-audio.md)
- [ffmpeg behind the gateway got a corrupt picture with E-AC-3 or FLAC](bug-gateway-unconverted-fmp4.md)
- [Viewers on HTTPS left a healthy edge after an outage of their own link](bug-https-viewer-own-outage.md)
- [A join while fMP4 audio paused never got audio](bug-join-during-audio-pause.md)
- [A jump is late after a failover on a long path](bug-lag-after-failover-on-long-path.md)
- [A viewer that is cut off trails a large advance untold](bug-lag-after-large-advance.md)
- [Clients got no track that exceeded 21 MiB with its video](bug-largest-bundle-omits-tracks.md)
- [A join in the second half got the end of the first](bug-live-join-gets-earlier-end.md)
- [A long skip lost its oldest tags](bug-long-skip-loses-oldest-tags.md)
- [Clients got only the newest 880 bytes of skipped segments' tags](bug-long-tags-of-skipped-segments.md)
- [One slow handshake delays every failover of the browser player](bug-lost-handshake-delays-failover.md)
- [Viewers keep asking steering when two regions with a replica are dead](bug-lost-quorum-makes-viewers-poll.md)
- [A local playlist called saved segments a gap](bug-merged-skip-claims-gap.md)
- [A missing lowest rendition stalled a whole edge, and broke bitrate limits](bug-missing-lowest-rendition.md)
- [MP3 at two sample rates ended a recording](bug-mp3-sample-rate-ends-recording.md)
- [An MP4 recording that began during an audio pause failed when the audio returned](bug-mp4-recording-audio-pause.md)
- [Multiplexing dropped or damaged audio, colors and SCTE-35](bug-multiplexing-loses-descriptions.md)
- [Native viewers lost the sound before a dropout, and a replay of the audio alone stopped](bug-native-viewer-loses-audio-before-dropout.md)
- [A new viewer of parts freezes at a late segment](bug-new-viewer-of-parts-freezes.md)
- [The browser player does not report a pending track](bug-pending-track-is-not-reported.md)
- [Recorded cues started again from 0 beside AES-128 video](bug-recorded-cues-beside-aes-128.md)
- [Recorded cues were early after a publisher's restart, and a day late after 13 hours](bug-recorded-cues-drift.md)
- [Recorded cues are late in ffmpeg after a long skip](bug-recorded-cues-late-after-long-skip.md)
- [Recorded subtitles did not show over their recording](bug-recorded-cues-never-shown.md)
- [Recorded subtitles started again from 0 after an encoder's restart](bug-recorded-cues-overlap.md)
- [Recorded subtitles ignored every timestamp map but the first](bug-recorded-subtitles-timestamp-map.md)
- [Recordings were undecodable after a change of codec or AAC configuration](bug-recording-changes-codec.md)
- [A long gap in the lowest rendition ended the recording of a ladder with two codecs](bug-recording-long-gap.md)
- [A recording stayed on a lowest rendition without audio](bug-recording-stays-on-rendition-without-audio.md)
- [A viewer with a renewed token lost its slot](bug-renewed-token-loses-slot.md)
- [A return from the background in the second half ended live playback](bug-resume-gets-earlier-end.md)
- [Browsers that waited for the next stream were refused when it began](bug-second-slot-after-a-break.md)
- [The tags of a skipped segment came after those of a later one](bug-skipped-tags-out-of-order.md)
- [A new viewer on a slow link stalls before its second segment](bug-slow-link-stalls-after-join.md)
- [A slow reader's jump landed beyond the lag limit](bug-slow-reader-jump.md)
- [A slow reader of the events lost the last ones](bug-slow-reader-loses-events.md)
- [The tags of a gap or a skipped segment reached no native client](bug-tags-of-skipped-segments.md)
- [The gateway answered 403 although a new token was available](bug-token-backoff-outlasts-gateway-request.md)
- [A change of tracks or position lost the slot on a full edge](bug-track-change-loses-slot.md)
- [A native viewer reported `Unreachable` in an ordinary failover](bug-unreachable-in-failover.md)
- [A native viewer hung for good after an outage](bug-viewer-hangs-after-outage.md)
- [Native clients lost trailing audio before each splice](bug-watch-loses-late-audio-before-splice.md)
- [`watch --replay-for` exited at an earlier stream's end](bug-watch-replay-for-end.md)
- [`watch --output -` died of SIGPIPE](bug-watch-sigpipe.md)
- [A rotation of the authority stranded viewers on HTTPS](bug-authority-rotation-strands-viewers.md)
- [The gateway redirected a player before the channel had started](bug-gateway-overflows-before-start.md)

### Bugs: the browser player

- [The browser player was late, or wrong, after gaps and backlogs](bug-browser-after-gaps.md)
- [The browser raised cues early, twice or never](bug-browser-cues.md)
- [Metadata at the first frame of the next stream was lost](bug-browser-first-frame-metadata.md)
- [A browser on WebTransport needed a new token and a free slot at half-time](bug-browser-half-time-session.md)
- [A page that received no files left its healthy edge or CDN](bug-browser-idle-session-expires.md)
- [With irregular keyframes the browser slowed down until it was over 8 s behind](bug-browser-irregular-keyframes.md)
- [On the CDN the browser player jumped every 12 s, and repeated a segment before the end](bug-browser-jumps-on-cdn.md)
- [The browser changed the commentary's language by itself](bug-browser-language-changes.md)
- [A slow download postponed the browser's discovery of a dead region](bug-browser-late-probe.md)
- [hls.js moved the browser's position](bug-browser-library-moves-position.md)
- [The browser player lost the live point after a stream's end](bug-browser-live-point-after-end.md)
- [A browser on the CDN could neither rewind nor get the second half](bug-browser-on-cdn.md)
- [The page's link, keys, layout and messages](bug-browser-page.md)
- [A live browser that paused across a stream's end did not jump](bug-browser-pause-across-end.md)
- [The browser player heard of a backlog 1 s late after a change of rendition](bug-browser-polls-after-rendition-change.md)
- [Many quick seeks froze a replay](bug-browser-repeated-seeks.md)
- [A browser replay near the live point froze at a gap of one rendition](bug-browser-replay-rendition-gap.md)
- [A browser replay skipped the start of the next stream](bug-browser-replay-skips-next-stream.md)
- [A browser replay dropped its last seconds before a change of tracks](bug-browser-replay-track-change.md)
- [The page's replay button omitted the start of a stream](bug-browser-replay-window.md)
- [Returning to live left the browser in a wrong state](bug-browser-return-to-live.md)
- [A browser with a revoked token hung at the next stream](bug-browser-revoked-token-hang.md)
- [After a stream's end, a seek on the video element started no replay](bug-browser-rewind-after-end.md)
- [A viewer that left a stopped commentary stayed on HLS](bug-browser-selection-after-stopped-audio.md)
- [A browser's HLS session did not follow its tokens](bug-browser-session-and-token.md)
- [A session's end was reported as an invalid token](bug-browser-session-end-reason.md)
- [Over WebTransport the tags of skipped segments raised no cue](bug-browser-skipped-cues.md)
- [The browser player reported a skip where it had skipped nothing](bug-browser-skips-entry-of-1-ms.md)
- [A key server that took over 5 s never delivered a key](bug-browser-slow-key-server.md)
- [The browser's picture froze while the selected audio had stopped](bug-browser-stopped-audio.md)
- [Subtitles were shown at the wrong time after a discontinuity](bug-browser-subtitle-time.md)
- [The browser gave up on tokens that the application could supply](bug-browser-token-requests.md)
- [The browser stopped over WebTransport if it could not decode the lowest rendition](bug-browser-undecodable-lowest.md)
- [A rendition in another codec ended WebTransport](bug-browser-undecodable-rendition.md)
- [A jump after a pause over WebTransport had no notice](bug-browser-unreported-jump.md)
- [An expired link ended a session over WebTransport at half-time](bug-browser-webtransport-link-expiry.md)
- [The browser player never showed WebVTT in fMP4](bug-browser-webvtt-in-fmp4.md)
- [Firefox froze over WebTransport](bug-firefox-freezes.md)
- [Wrong answers of the player page](bug-page-wrong-answers.md)
- [The page had no picture after it resumed during an encoder's outage](bug-browser-seeks-to-end-in-outage.md)
- [The browser player froze again after a dropout inside a GOP](bug-page-freezes-after-dropout-inside-gop.md)

### Bugs: security

- [A publisher could make a segment share the key of a bundle](bug-bundle-key-collision.md)
- [A captured Attach is amplified](bug-captured-attach-is-amplified.md)
- [A compromised edge could pose as any other](bug-edge-reports-for-another.md)
- [Steering sent HLS players to an edge with an invalid certificate](bug-edge-with-invalid-certificate.md)
- [The gateway reported an expired token as full edges](bug-expired-token-reported-as-full.md)
- [One token kept a healthy edge suspended](bug-failure-reports-of-one-client.md)
- [A faulty edge claims a drain](bug-faulty-edge-claims-a-drain.md)
- [A few addresses could take all WebTransport connections](bug-few-addresses-fill-webtransport.md)
- [The client panicked in FIPS 140-only mode](bug-fips-only-panic.md)
- [A forged denial ended a join for good](bug-forged-denial.md)
- [One viewer could stall another with forged symbols](bug-forged-symbols.md)
- [Headers above the stated limit were accepted](bug-header-limit.md)
- [Connections without a credential locked out encoders and players](bug-idle-connections-lock-out.md)
- [An edge with an invalid certificate served steering manifests](bug-invalid-certificate-serves-manifests.md)
- [One sender could use up steering's media budget and proofs](bug-one-sender-uses-media-budget.md)
- [One subject could lower its network's start rate](bug-one-subject-lowers-start-rate.md)
- [One token's repeated joins got other viewers refused](bug-one-token-fills-join-backlog.md)
- [A public origin could make a pull request internal addresses](bug-pull-reaches-internal-addresses.md)
- [One-byte ranges escaped a ticket's rate limit](bug-ranges-escape-rate-limit.md)
- [A region that had missed a ticket rotation raised no alarm](bug-region-without-ticket-key.md)
- [Requests without a ticket made an edge evict its viewers](bug-requests-without-ticket-evict-viewers.md)
- [An open HLS session outlived its ticket key](bug-retired-ticket-key.md)
- [`revoke` succeeded and revoked nobody, and three paths skipped a token's limits](bug-revocations-without-effect.md)
- [A session outlives its token by 4 hours](bug-session-outlives-token.md)
- [Steering logged a signed CDN URL](bug-signed-url-in-log.md)
- [Nothing reported a node that had missed a ticket rotation](bug-stale-ticket-key.md)
- [Nothing reported a steering node that had missed a token rotation](bug-stale-token-key.md)
- [One ticket took 2 Gbit/s from a steering node](bug-start-pathway-ignores-media-budget.md)
- [A steering node's clock delays a token's renewal](bug-steering-clock-delays-token-renewal.md)
- [A ticket rotation took away failover without steering](bug-ticket-rotation-disables-failover.md)
- [Eight tokens without `sub` can fill an edge](bug-tokens-without-subject-fill-edge.md)
- [Tunnels of playing viewers counted as unauthenticated](bug-tunnel-owner.md)
- [A native viewer's ticket played over HLS for ever](bug-udp-ticket-plays-over-hls.md)
- [Steering refused viewers for tickets that nobody used](bug-unused-tickets.md)
- [A denied player's session never ended](bug-denied-player-keeps-its-session.md)
- [A CDN applies no revocation, limit, prefix or country (open)](bug-cdn-applies-no-rights.md)
- [A compromised node is trusted (open)](bug-compromised-nodes-are-trusted.md)
- [A denied ticket played on other edges, and after a restart](bug-denied-ticket-plays-elsewhere.md)
- [On a saturated machine, an excess session was not denied within a minute (traced, open)](bug-excess-session-outlasts-saturation.md)
- [The ingest token crossed the network in clear text by default](bug-ingest-token-in-clear-text.md)
- [Invented `dvr` names on the CDN overloaded an edge](bug-invented-rewind-names.md)
- [Many addresses without a token can take all WebTransport connections (open)](bug-many-addresses-take-connections.md)
- [An observer of a viewer's packets can delay it (open)](bug-observer-delays-viewer.md)
- [A partly written prefix file is valid (open)](bug-partly-written-prefix-file.md)
- [A renewal ended honest viewers whose tokens had no `sub`](bug-renewal-counts-under-first-token.md)
- [A renewed token extended a session without its `max_sessions`](bug-renewal-keeps-old-limit.md)
- [Restricted regions fed other regions](bug-restricted-region-is-parent.md)
- [Revoked viewers played until their edge had copied the whole list](bug-revoked-viewers-play-during-backlog.md)
- [Joining again or pausing evades `max_sessions` (open)](bug-session-limit-is-evaded.md)
- [video.js froze when its device left a restricted region's network](bug-video-js-freezes-outside-restricted-network.md)
- [The CDN's `dvr` playlists of young streams were refused](bug-young-rewind-playlists-are-refused.md)

### Bugs: operations and monitoring

- [The capacity alerts counted a drained edge](bug-alerts-count-drained-edge.md)
- [A blocked log froze an edge's viewers](bug-blocked-log-stops-node.md)
- [One unresolvable name kept `spillway cluster` from starting any node](bug-cluster-needs-every-name.md)
- [`restart` kept the old version behind a symbolic link](bug-cluster-resolves-its-link-once.md)
- [HLS players that had left counted as audience and as stalled](bug-departed-players-count.md)
- [Viewers without an edge counted twice](bug-detached-viewers-count-twice.md)
- [Cancelling the drain of a stopping edge succeeded](bug-drain-cancel-on-stopping-edge.md)
- [A drain cut off the replay of an ended stream](bug-drain-cuts-off-ended-replay.md)
- [A drain or restart stopped five stock players](bug-drain-stops-pinned-players.md)
- [An event kept a cause that held for one second](bug-event-keeps-transient-cause.md)
- [An event understated the longest wait](bug-event-understates-longest-wait.md)
- [No alert warned of an expiring `viewer.crt`](bug-expiring-viewer-certificate-has-no-alert.md)
- [A few viewers without an edge raised no alarm](bug-few-viewers-without-edge-raise-no-alarm.md)
- [The headline contradicted the state](bug-headline-contradicts-state.md)
- [Lost entries raised no alert](bug-lost-entries-raise-no-alert.md)
- [A node of a benchmark or test froze for 60 s at its start](bug-node-freezes-at-start.md)
- [Among over 64 channels, one went off air without an alarm](bug-off-air-among-many-channels.md)
- [A region with only a replica made the dashboard red](bug-origin-only-region-alarm.md)
- [One overloaded edge left the dashboard green](bug-overloaded-edge-without-alarm.md)
- [Paused HLS sessions counted as playing](bug-paused-sessions-count-as-playing.md)
- [A starting node confirmed a reload and never applied it](bug-reload-lost-during-start.md)
- [A reload of `cluster` stopped nodes that were still configured](bug-reload-stops-configured-nodes.md)
- [A reload accepted a file without shields](bug-reload-without-shields.md)
- [A reload of max_viewers kept the old connection limit](bug-reloaded-connection-limit.md)
- [The remedy for a restore's gaps has no effect](bug-remedy-for-restore-has-no-effect.md)
- [`restart` counted edges on which no viewer could be placed](bug-restart-counts-edges-without-steering.md)
- [`spillway restart` drained all edges at once](bug-restart-drains-all-edges.md)
- [`restart` installed a viewer certificate that `reload` had refused](bug-restart-installs-refused-certificate.md)
- [`restart` refused the origin while two disks were full](bug-restart-refused-beside-full-disks.md)
- [During an edge's restart the dashboard said "No viewer is connected"](bug-restart-shows-no-viewer.md)
- [`restart` stopped the only edge of a region whose steering was down](bug-restart-stops-edge-without-own-steering.md)
- [A restart with reordered origins left a replica without a quorum](bug-restart-with-reordered-origins.md)
- [A restart stopped an edge whose name did not resolve](bug-restart-without-dns.md)
- [A dead edge kept its alarm after its removal](bug-retired-edge-keeps-alarm.md)
- [SIGHUP ended a node that was starting](bug-sighup-kills-starting-node.md)
- [HLS players behind a slow link left the audience instead of counting as frozen](bug-slow-hls-players-leave-the-audience.md)
- [One viewer's report inflated the mean bitrate](bug-stall-report-inflates-bitrate.md)
- [The verdict of `status` did not mention lost segments](bug-status-omits-lost-segments.md)
- [A rolling upgrade failed new viewers of the CDN](bug-steering-restarts-before-edges.md)
- [Steering's start and reloads waited for DNS](bug-steering-waits-for-dns.md)
- [A stopping edge logged no HLS sessions](bug-stopped-edge-omits-hls-records.md)
- [The supervisor followed the files instead of its node](bug-supervisor-follows-files.md)
- [The supervisor trusted its last command instead of the kernel](bug-supervisor-trusts-its-last-command.md)
- [The dashboard's total of joins fell](bug-total-of-joins-falls.md)
- [`spillway tune` deleted the default route](bug-tune-deletes-route.md)
- [Commands reached the wrong unlisted edge, or omitted one](bug-unlisted-edges-and-commands.md)
- [The off-air alert ended when the viewers gave up](bug-unwatched-channel-has-no-alert.md)
- [An upgrade reset HLS connections, and garbled session counts](bug-upgrade-changes-formats.md)
- [Nobody counted the viewers of adopted addresses](bug-viewers-of-adopted-addresses.md)
- [The dashboard hid the viewers of dead edges](bug-viewers-of-dead-edges-are-not-counted.md)
- [The bill lacked the packets after a connection's close](bug-bill-omits-bytes-after-close.md)
- [Wrong statements of the dashboard and the report](bug-dashboard-and-report-statements.md)
- [The bill lacked the responses that a successor finished](bug-records-lack-bytes-of-successor.md)
- [A restart counted recent players as new joins](bug-restart-counts-players-as-joins.md)
- [Several failures in one region leave addresses without a holder](bug-clustered-failures-lose-addresses.md)
- [An edge's crash loses up to one interval of its session records (open)](bug-crash-loses-billed-bytes.md)
- [An edge that loses only its viewers keeps its address (open)](bug-edge-without-viewers-keeps-address.md)
- [A flush of the rules gave an address two holders for 0.25 s](bug-flush-gives-two-holders.md)
- [A killed machine's listener reset the connections in its backlog](bug-killed-listener-resets-backlog.md)
- [The manual's steps for a restore could not be followed](bug-manual-lacks-restore.md)
- [Native viewers waited for an edge that had lost its service address](bug-native-viewers-wait-for-fenced-edge.md)
- [`nft -f` refuses a saved ruleset (open)](bug-nft-refuses-saved-ruleset.md)
- [A removed service address was lost when all its successors restarted](bug-removed-address-lost-at-restart.md)
- [Requested restarts counted as a crash loop](bug-restarts-count-as-crashes.md)
- [A full successor redirected players to the address that it had adopted](bug-successor-redirects-to-adopted-address.md)
- [A second crash lost all bytes of a continued response](bug-second-crash-loses-continued-bytes.md)
- [A takeover reset a connection whose ClientHello no machine had acknowledged](bug-unacknowledged-client-hello-is-reset.md)
- [A sampled session log had partial histories for tokens without `sub`](bug-sampled-history-without-subject.md)

### Bugs: benchmarks and tests

- [A benchmark passed an edge that exceeded its capacity for 2 s](bug-bench-averages-egress.md)
- [A benchmark passed although its HLS viewers stalled](bug-bench-excuses-hls-viewers.md)
- [A benchmark passed moves from healthy edges](bug-bench-excuses-needless-moves.md)
- [A benchmark was valid although one generator was 17 s late](bug-bench-hides-late-generator.md)
- [The campaign excused broken promises](bug-campaign-excuses-violations.md)
- [The campaign reported lag for viewers that played through gaps](bug-campaign-freezes-playhead-in-gaps.md)
- [The campaign's `-idle-machine` had no effect](bug-campaign-ignores-idle-machine.md)
- [The campaign attributed a start pathway's inline audio to the wrong segment](bug-campaign-misnumbers-inline-audio.md)
- [The campaign could not see some lost or misfiled media](bug-campaign-misses-lost-media.md)
- [The campaign rejected a move away from a full edge](bug-campaign-rejects-move-from-full-edge.md)
- [The stricter campaign reported four kinds of false violation](bug-campaign-reports-false-violations.md)
- [Checks excused needless moves and long waits](bug-checks-excuse-moves-and-waits.md)
- [CI could not fail on a missed time bound](bug-ci-passes-missed-time-bounds.md)
- [Violations of durability in a generator without file descriptors](bug-durability-check-without-descriptors.md)
- [The model of hls.js could lose its audio for good](bug-hls-js-model-loses-audio.md)
- [The model of Media3 could report wrong bytes](bug-media3-model-resumes-after-error-text.md)
- [A rehearsal passed with a far lower ladder than the channel's](bug-rehearsal-accepts-lower-ladder.md)
- [A rehearsal gave no verdict on lag](bug-rehearsal-ignores-lag.md)
- [A rehearsal reported lag for another segment duration](bug-rehearsal-reports-false-lag.md)
- [The report said "Kept" above "failover: never"](bug-report-hides-unfinished-failover.md)
- [The report said "good playback" at ten times the capacity](bug-report-praises-overload.md)
- [Viewers counted as stalled for minutes after a jump](bug-stall-ratio-after-jumps.md)
- [The test network races with its cleanup](bug-test-network-races-with-cleanup.md)
- [Tests could skip in CI](bug-tests-skip-in-ci.md)
- [Between machines, a benchmark moved viewers that a successor already served](bug-viewers-leave-an-address-that-is-taken-over.md)
- [The benchmark misreports a machine whose link is full](bug-benchmark-misreports-a-congested-machine.md)
- [The benchmark did not use the encoders' write path](bug-benchmark-skips-candidates.md)
- [Checks that excused filler, frozen players and lost machines](bug-checks-excuse-filler-and-freezes.md)
- [The model test of pulls failed now and then on one seed](bug-pull-model-takes-remainder-for-gap.md)
- [A test of session records failed when TCP retransmitted on loopback](bug-records-test-omits-retransmissions.md)
