#!/usr/bin/env python3
"""Judges a record against the promises that a client can observe. Usage: checker.py RUN_DIRECTORY [EXAMPLE_COUNT]

It shares no code with the product. A missed time bound counts as starved if the measured scheduling delay explains it.
"""
import bisect, collections, datetime, glob, json, os, re, sys  # noqa: F401 (for the scripts)

INFINITY = float("inf")
RESETTING_OPERATIONS = ("seek", "seek_live", "seek_segment", "seek_time", "channel")


def read_json_lines(pattern):
    return [json.loads(line) for path in glob.glob(pattern) for line in open(path) if line.startswith("{") and line.endswith("\n")]


def parse_time(text):
    return datetime.datetime.fromisoformat(re.sub(r"\.(\d+)", lambda match: "." + match[1][:6].ljust(6, "0"), text).replace("Z", "+00:00")).timestamp()


class Channel:
    def __init__(self, events):
        self.renditions, self.save_times, self.upload_times, self.durations, self.track_digests = collections.defaultdict(dict), {}, {}, {}, collections.defaultdict(set)
        self.rendition_save_times, self.conflicts = {}, []
        # Until the origin decides on a candidate, its events have only an expected sequence number.
        decisions = {(event["session"], event["index"]): event for event in sorted(events, key=lambda event: event["type"] == "acknowledged")
                     if "session" in event and event["type"] not in ("upload", "held")}
        for event in sorted(events, key=lambda event: event["time"]):
            decision = decisions.get((event.get("session"), event.get("index")))
            if decision and decision["type"] != "acknowledged":
                continue
            sequence, is_saved = (decision or event)["sequence"], event["type"] == "acknowledged"
            (self.save_times if is_saved else self.upload_times).setdefault(sequence, event["time"])
            self.durations[sequence] = event["duration"] / 1e9
            self.track_digests[sequence] |= {track.get("digest") for track in event.get("tracks", [])}
            for index, rendition in enumerate(event["renditions"]):
                if rendition.get("length"):
                    if self.renditions[sequence].setdefault(index, rendition)["digest"] != rendition["digest"]:
                        self.conflicts.append(sequence)
                    if is_saved:
                        self.rendition_save_times.setdefault((sequence, index), event["time"])
        self.starts = {1: 0}
        for sequence in range(1, max(self.durations) + 50):
            self.starts[sequence + 1] = self.starts[sequence] + self.durations.get(sequence, 2)
        self.saves = sorted((save_time, sequence) for sequence, save_time in self.save_times.items())

    def get_newest_sequence(self, instant):
        index = bisect.bisect(self.saves, (instant, INFINITY))
        return self.saves[index - 1][1] if index else 0


class Checker:
    def __init__(self, directory):
        events = read_json_lines(f"{directory}/deployment.events")
        self.directory, self.deployment, self.epoch = directory, events[0], events[0]["time"]
        self.names = {address: name for name, address in self.deployment["addresses"].items()}
        self.faults = [event for event in events if event["kind"] == "fault"]
        self.deployment_events = events
        saves = collections.defaultdict(list)
        for event in read_json_lines(f"{directory}/*.saves"):
            saves[event["channel"]].append({**event, "time": parse_time(event["time"])})
        self.channels = {name: Channel(channel_events) for name, channel_events in saves.items()}
        self.sessions, self.scheduler_delays = collections.defaultdict(list), []
        for path in glob.glob(f"{directory}/*.viewers") + glob.glob(f"{directory}/links.samples"):
            self.scheduler_delays.append([])
            for event in read_json_lines(path):
                (self.scheduler_delays[-1] if event["kind"] == "scheduler_delay" else self.sessions[event["viewer"]]).append(event)
        self.link_samples = self.sessions.pop("", [])
        self.full_times = sorted(event["time"] for events in self.sessions.values() for event in events if event.get("cause") == "all edges are full")
        self.case_counts, self.violations, self.starved_counts, self.figures = collections.Counter(), collections.defaultdict(list), collections.Counter(), collections.Counter()

    def list_faults(self, start_time, end_time):
        return [fault for fault in self.faults if fault["start_time"] <= end_time and fault["time"] >= start_time]

    def sum_scheduler_delay(self, start_time, end_time):
        return max((sum(event["delay"] for event in events if start_time <= event["time"] <= end_time + 0.1) for events in self.scheduler_delays), default=0)

    def expect(self, promise, condition, event, message="", start_time=None, excess=None):
        self.case_counts[promise] += 1
        if condition:
            return
        start_time = start_time or event["time"] - 5
        delay = self.sum_scheduler_delay(start_time, event["time"])
        if excess is not None and delay >= excess:
            self.starved_counts[promise] += 1
            return
        faults = " ".join(f"{fault['fault']}{str(fault['argument'] or '')[:26]}:{fault['name']}@{fault['start_time'] - self.epoch:.1f}-{fault['time'] - self.epoch:.1f}" for fault in self.list_faults(start_time - 3, event["time"])[:5])
        self.violations[promise].append((event["time"], f"{event['time'] - self.epoch:7.2f} s {event.get('viewer', '')} {message} [{faults}] scheduling delay {delay:.2f} s"))

    def check_record(self):
        self.check_publishing()
        self.check_edges()
        for events in self.sessions.values():
            self.figures[events[0]["host"] + " sessions"] += 1
            self.figures.update(f"{events[0]['host']} {event['kind']}:{event.get('cause', '')}"[:80] for event in events if event["kind"] in ("skip", "jump", "edge", "retry", "error", "refusal", "transport"))
            for playback in self.split_session(events):
                self.check_content(playback)
                self.check_waits(playback)
                self.check_moves(playback)
                self.check_failover(playback)
                if playback["host"] == "hls":
                    self.check_playlists(playback)
                else:
                    self.check_lag(playback)
                    self.check_quality(playback)
        return self

    def split_session(self, events):
        """Yields the parts of a session between operations that restart the sequence numbers. Each event gets the viewer's state."""
        playback, edge, is_paused = {**events[0], "events": [], "is_lossy": "lossy" in events[0]["viewer"], "is_join": True}, None, False
        is_live = not (playback["replay"] or playback.get("start_sequence"))
        for event in events:
            name = event.get("name") if event["kind"] == "operation" else None
            if name in RESETTING_OPERATIONS:
                self.expect("operation succeeds", "error" not in event, event, str(event))
                playback["events"].append({**event, "kind": "leave", "edge": edge, "is_live": is_live, "is_paused": False})
                yield playback
                playback = {**playback, "replay": 0, "start_sequence": 0, **event, "events": [], "is_join": False}
                is_live, edge = not (playback["replay"] or playback["start_sequence"]), None
            event["previous_edge"] = edge
            edge = self.names[event["address"]] if event["kind"] == "edge" else None if name == "suspend" else edge
            is_live, is_paused = is_live or name == "return_to_live", name in ("suspend", "sleep")
            event.update(edge=edge, is_live=is_live, is_paused=is_paused)
            if event["kind"] == "closed":
                self.expect("Close returns within 2 s", event["delay"] < 2, event, f"Close took {event['delay']:.1f} s")
            else:
                playback["events"].append(event)
        yield playback

    def check_publishing(self):
        for name, channel in self.channels.items():
            for sequence, save_time in channel.save_times.items():
                self.expect("contiguous, one segment per number", sequence not in channel.conflicts and (sequence == 1 or sequence - 1 in channel.upload_times), {"time": save_time}, f"{name} {sequence}")
                faults = self.list_faults(channel.upload_times[sequence] - 3, save_time)
                roles = [fault["name"].split("-")[0] for fault in faults]
                if roles.count("origin") == 1 and not {"publisher", "ingest"} & set(roles):
                    latency = save_time - channel.upload_times[sequence]
                    self.expect("save within 3 s with one faulty replica", latency <= 3, {"time": save_time}, f"{name} {sequence} took {latency:.1f} s", channel.upload_times[sequence], latency - 3)
        file_numbers = {upload["digest"]: int(re.search(r"(\d+)\.ts", upload["path"])[1]) for upload in self.deployment_events if upload.get("path", "").endswith(".ts")}
        for name, channel in self.channels.items():
            previous_number = -1
            for save_time, sequence in channel.saves:
                if numbers := {file_numbers[rendition["digest"]] for rendition in channel.renditions[sequence].values() if rendition["digest"] in file_numbers}:
                    self.expect("entries follow the encoder's order", len(numbers) == 1 and min(numbers) > previous_number, {"time": save_time}, f"{name} {sequence} has files {numbers} after {previous_number}")
                    previous_number = max(numbers)
        for upload in self.deployment_events:
            channel = self.channels.get(upload.get("path", "").split("/")[0])
            if upload["kind"] == "encoder_upload" and upload["path"].endswith(".ts") and channel and upload["time"] < channel.saves[-1][0] - 15:
                if not any(fault["name"].startswith(("ingest", "encoder")) for fault in self.list_faults(upload["time"] - 15, upload["time"] + 3)):
                    is_saved = any(rendition["digest"] == upload["digest"] for renditions in channel.renditions.values() for rendition in renditions.values())
                    self.expect("late rendition is saved" if upload["delay"] else "encoder's bytes are saved", is_saved, upload, f"{upload['path']} delayed by {upload['delay']:.1f} s")
            if upload["kind"] == "readback":
                self.expect("read back after the run", upload["is_intact"], upload, str(upload))
            if upload["kind"] == "recovery":
                self.expect("all nodes ready after a round", upload["is_ready"], upload, upload["output"])

    def check_edges(self):
        self.peak_utilizations, first_index, last_time = collections.Counter(), 0, {}
        for sample in self.link_samples:
            while sample["time"] - self.link_samples[first_index + 1]["start_time"] >= 2:
                first_index += 1
            first = self.link_samples[first_index]
            for name, byte_count in sample["bytes"].items():
                utilization = 8 * (byte_count - first["bytes"][name]) / max(2, sample["time"] - first["start_time"]) / self.deployment["capacity"]
                self.peak_utilizations[name] = max(self.peak_utilizations[name], round(utilization, 3))
                if utilization > 0.7 and (utilization <= 1 or utilization >= self.peak_utilizations[name] - 0.0005 or sample["time"] > last_time.get(name, 0) + 2):
                    last_time[name] = sample["time"] if utilization > 1 else last_time.get(name, 0)
                    self.expect("bytes in any 2 s (windows over 70%)", utilization <= 1, sample, f"{name} sent {utilization:.3f} of its capacity")
        for sample in self.deployment_events:
            if sample["kind"] == "viewer_count":
                self.expect("viewers within max_viewers", sample["count"] <= self.deployment["max_viewers"], sample, str(sample))

    def check_content(self, playback):
        channel, next_sequence, is_hls, last_operation = self.channels[playback["channel"]], None, playback["host"] == "hls", {}
        for event in playback["events"]:
            kind, sequence = event["kind"], event.get("sequence")
            if kind in ("operation", "wake"):
                last_operation[event["name"]] = event["time"]
            if kind == "error" or kind == "leave" and not is_hls:
                is_before_window = playback["replay"] > channel.starts[channel.get_newest_sequence(playback["time"]) + 1] - 4
                self.expect("stream continues by itself", kind != "error" or is_before_window, event, f"{playback['channel']} replay={playback['replay']}: {event.get('cause')}")
            if kind in ("segment", "skip", "end"):
                if next_sequence is None:
                    self.check_start(playback, event)
                else:
                    self.expect("order", sequence == next_sequence, event, f"{kind} {sequence}, expected {next_sequence}")
                next_sequence = event.get("last", sequence) + 1
            if kind == "skip" and event["cause"] == "gap":
                indexes = [event["variant"]] if is_hls else channel.renditions[sequence]
                save_time = min((channel.rendition_save_times.get((sequence, index), INFINITY) for index in indexes), default=INFINITY)
                is_late = save_time > channel.save_times.get(sequence, INFINITY) - 0.0 + 0.001 or save_time == INFINITY
                allowance = INFINITY if event["is_live"] or event["time"] - last_operation.get("sleep", 0) < 1 else 60 if is_hls else 1.5
                is_late |= any(upload["kind"] == "encoder_upload" and upload["delay"] and abs(upload["time"] - upload["delay"] - channel.upload_times[sequence]) < 30 for upload in self.deployment_events)
                self.expect("no gap for a saved segment", is_late and event["time"] - save_time < allowance or save_time == INFINITY, event, f"{playback['channel']} {sequence} was saved {event['time'] - save_time:.1f} s earlier")
            elif kind == "skip" and not is_hls:
                operation = {"requested": "return_to_live", "missed": "suspend", "slow_reader": "sleep"}.get(event["cause"])
                self.expect("skip has its true reason", event["is_live"] and event["cause"] != "expired" and (not operation or operation in last_operation), event, f"{event['cause']} {sequence}-{event['last']} is_live={event['is_live']}")
            if kind in ("segment", "skip") and not playback["is_lossy"]:
                faults = self.list_faults(event["time"] - 8, event["time"])
                if len({fault["name"] for fault in faults}) == 1 and faults[0]["name"].startswith(("origin", "shield", "steering")) or not faults:
                    is_lost = event.get("cause") in ("late", "left_playlist") and event["time"] - max(last_operation.values(), default=0) > 3
                    if not any(other["kind"] in ("retry", "refusal") and 0 <= event["time"] - other["time"] < 10 for other in playback["events"] if is_lost):
                        self.expect("no segment lost with at most one faulty replica, shield or steering node", not is_lost, event, f"{playback['channel']} skipped {sequence}-{event.get('last')} on {event['edge']}", excess=0.5)
            if kind != "segment":
                continue
            self.figures[playback["host"] + " segments"] += 1
            self.figures["native stall seconds"] += event.get("stall", 0)
            self.expect("not delivered before its upload", event["time"] >= channel.upload_times.get(sequence, INFINITY), event, str(sequence))
            renditions = channel.renditions[sequence]
            if is_hls:
                self.expect("HLS bytes", renditions.get(event["rendition"], {}).get("digest") == event["digest"], event, f"{playback['channel']} {event['rendition']}/{sequence} has {event['length']} bytes")
                continue
            self.expect("native bytes", event["has_own_digest"] and any((rendition["digest"], rendition["bitrate"]) == (event["digest"], event["bitrate"]) for rendition in renditions.values())
                        and all(track["digest"] in channel.track_digests[sequence] for track in event["tracks"]), event, f"{playback['channel']} {sequence}")
            if playback["parts"]:
                self.expect("parts hold the segment", event["parts_match"], event, str(sequence))
            if playback["max_bitrate"]:
                is_lowest = event["bitrate"] <= min(rendition[0]["bitrate"] for rendition in channel.renditions.values() if 0 in rendition) * 1.2
                self.expect("MaxBitrate", event["bitrate"] <= playback["max_bitrate"] or is_lowest, event, f"{playback['channel']} {sequence} has {event['bitrate']} with a limit of {playback['max_bitrate']}")

    def check_start(self, playback, event):
        channel = self.channels[playback["channel"]]
        if playback.get("start_sequence") and not event["is_live"]:
            self.expect("seek to a number or date", event["sequence"] == playback["start_sequence"], event, f"{playback.get('name')} in {playback['channel']} began at {event['sequence']}, expected {playback['start_sequence']}")
        elif playback["replay"] and not event["is_live"]:
            earliest, latest = (channel.starts[channel.get_newest_sequence(instant) + 1] - playback["replay"] for instant in (playback["time"] - 1.5, event["time"] + 0.3))
            self.expect("replay offset" if playback["host"] == "hls" else "seek by offset", earliest - 4.1 <= channel.starts[event["sequence"]] <= max(0, latest) + 2.1, event,
                        f"{playback['channel']} began at {channel.starts[event['sequence']]:.1f} s, expected {earliest:.1f} to {latest:.1f} s")

    def is_progress_promised(self, start_time, end_time):
        names = {fault["name"] for fault in self.list_faults(start_time - 3, end_time)}
        roles = [name.split("-")[0] for name in names]
        if "edge" in roles and bisect.bisect(self.full_times, end_time + 3) > bisect.bisect(self.full_times, start_time - 3):
            return False
        if names == {name for name, region in self.deployment["regions"].items() if region == "east"}:
            return True
        return len(roles) == len(set(roles)) and set(roles) <= {"origin", "shield", "steering", "edge"}

    def check_waits(self, playback):
        notice_time = segment_time = playback["time"]
        was_refused = False
        for event in playback["events"]:
            kind = event["kind"]
            if kind == "wake":
                notice_time = segment_time = event["time"]
            was_refused |= kind == "retry" or kind == "refusal" and event["file"] == "index.m3u8"
            if (kind in ("segment", "skip", "retry", "late", "unreachable", "leave") or event["is_paused"]) and playback["host"] == "native":
                silence = event["time"] - notice_time
                self.expect("an event every 4.5 s", silence <= 4.6, event, f"silent for {silence:.2f} s before {kind}", notice_time, silence - 4.5)
                notice_time = event["time"]
            if kind in ("segment", "leave") or event.get("cause") == "gap" or event["is_paused"]:
                wait = event["time"] - segment_time
                if self.is_progress_promised(segment_time, event["time"]) and not was_refused:
                    self.expect(f"a segment within 5 s ({playback['host']})", wait <= 5, event,
                                f"{playback['channel']} live={event['is_live']} waited {wait:.2f} s for {kind} {event.get('sequence', '')} on {event['edge']} {playback.get('transport', '')}", segment_time, wait - 5)
                segment_time, was_refused = event["time"], False

    def check_moves(self, playback):
        join_time, rebalance_time = playback["time"], -INFINITY
        for event in playback["events"]:
            if event["kind"] == "retry":
                self.expect("retry time", 0 <= event["delay"] <= 30, event, str(event["delay"]))
            if event["kind"] != "edge":
                continue
            previous, cause = event["previous_edge"], event["cause"]
            if cause == "rebalance":
                self.expect("rebalancing intervals", event["time"] - join_time >= 3.9 and event["time"] - rebalance_time >= 29.9 or self.follows_pause(playback, event, 35), event,
                            f"{event['time'] - join_time:.1f} s after its join, {event['time'] - rebalance_time:.1f} s after its last move")
                rebalance_time = event["time"]
            elif previous and previous != event["edge"] and cause != "join" and not self.follows_pause(playback, event, 0.5):
                faults = self.list_faults(event["time"] - (15 if cause != "failover" else 6), event["time"])
                if not any(fault["name"] == previous for fault in faults) and self.is_progress_promised(event["time"] - 6, event["time"]) and len(faults) < 8:
                    is_refused = any(other["kind"] in ("refusal", "request_error") and 0 <= event["time"] - other["time"] < 6 for other in playback["events"])
                    # A manifest gives no reason, so a move after 33 s on one edge may be rebalancing, unless a faulty edge served the manifest.
                    servers = {self.names[other["server"]] for other in playback["events"] if other["kind"] == "steered" and 0 <= event["time"] - other["time"] < 2}
                    may_be_rebalancing = cause == "hls" and event["time"] - join_time >= 30 and not servers & {fault["name"] for fault in faults}
                    if not is_refused and not may_be_rebalancing:
                        self.expect(f"stays on a healthy edge ({playback['host']}, viewer-faults)", False, event, f"moved from {previous} to {event['edge']} ({cause}) live={event['is_live']} {playback.get('transport', '')}", excess=0.5)
            join_time = event["time"]
        for fault in self.list_faults(playback["time"], playback["events"][-1]["time"]):
            names = sorted(other["name"] for other in self.list_faults(fault["start_time"], fault["time"]))
            promise = {"origin": "stays while the origin has no quorum", "steering": "continues without its region's steering"}.get(fault["name"].split("-")[0])
            if promise and len(names) > 1 and fault["name"] == names[0] and names[-1][:6] == names[0][:6]:
                events = [event for event in playback["events"] if fault["start_time"] <= event["time"] <= fault["time"] + 3 and not self.follows_pause(playback, event, 1)]
                moves = [event for event in events if event["kind"] == "edge" and event["cause"] in ("failover", "leave") or event["kind"] == "retry" and promise.startswith("continues without")]
                self.expect(promise, not moves, (moves or [fault])[0], f"{moves[0]['kind']} {moves[0].get('cause')} from {moves[0]['previous_edge']} live={moves[0]['is_live']}" if moves else "")
        self.case_counts[f"stays on a healthy edge ({playback['host']}, viewer-faults)"] += len(self.list_faults(playback["time"], playback["events"][-1]["time"]))

    def follows_pause(self, playback, event, duration):
        return any(other["kind"] == "wake" and 0 <= event["time"] - other["time"] < duration for other in playback["events"])

    def check_failover(self, playback):
        events = playback["events"]
        for fault in self.list_faults(playback["time"], events[-1]["time"]):
            start_time = fault["start_time"] if fault["fault"] == "terminate" else fault["begun_time"]
            earlier, later = [event for event in events if event["time"] <= start_time], [event for event in events if event["time"] > start_time + 0.05]
            if fault["fault"] not in ("kill", "pause", "isolate", "terminate", "inbound", "outbound") or not earlier or earlier[-1]["edge"] != fault["name"] or earlier[-1]["is_paused"]:
                continue
            resume = next((event for event in later if event["kind"] in ("segment", "skip", "leave", "operation", "retry")), None)
            if not resume or not self.is_progress_promised(start_time, resume["time"]) or not any(event["kind"] == "segment" for event in earlier):
                continue
            delay = resume["time"] - start_time
            if resume["kind"] in ("segment", "skip") or delay > 5:
                promise = "drain drops no viewer" if fault["fault"] == "terminate" else "failover in 5 s at the next segment" if playback["host"] == "native" else "steered failover in 5 s"
                self.expect(promise, delay <= 5 and resume.get("cause") not in ("late", "left_playlist"), resume, f"{resume['kind']} {resume.get('cause', '')} after {delay:.2f} s {playback.get('transport', '')}", start_time, max(delay - 5, 0.3))

    def check_lag(self, playback):
        """Derives the playhead from deliveries and jumps, and evaluates it 500 ms after each save."""
        channel, events, index = self.channels[playback["channel"]], playback["events"], 0
        position, clock, buffer_end, eligible_time = None, 0, 0, playback["time"]
        for save_time, newest in channel.saves[bisect.bisect(channel.saves, (playback["time"], 0)):]:
            now = save_time + 0.5
            if now >= events[-1]["time"]:
                break
            while events[index]["time"] <= now:
                event, index = events[index], index + 1
                if position is not None:
                    position, clock = max(position, min(position + event["time"] - clock, buffer_end)), event["time"]
                if event["kind"] == "wake" or event.get("name") == "return_to_live":
                    eligible_time = event["time"] + 5
                if event["kind"] == "jump" and position is not None:
                    position = max(position, channel.starts[event["sequence"]] + event["offset"])
                elif event["kind"] == ("part" if playback["parts"] else "segment"):
                    start = channel.starts[event["sequence"]]
                    position, clock = start + event["offset"] - max(0, event["play_at"] - event["time"]), event["time"]
                    buffer_end = start + channel.durations[event["sequence"]] * event.get("fraction", 1)
            state = events[index - 1]
            if position is not None and state["is_live"] and not state["is_paused"] and now > eligible_time and position + now - clock < buffer_end:
                lag = channel.starts[newest + 1] - (position + now - clock)
                self.expect("at most 3 segments behind", lag <= 6.001, {**state, "time": now}, f"{playback['channel']} played {lag:.2f} s behind {newest} on {state['edge']}", save_time, min(lag - 6, 0.3))

    def check_quality(self, playback):
        channel, events, previous = self.channels[playback["channel"]], playback["events"], None
        for index, event in enumerate(events):
            if event["kind"] == "wake" and event["name"] == "sleep":
                count = sum(other["kind"] == "segment" and other["time"] - event["time"] < 0.02 for other in events[index:index + 60])
                self.expect("at most four unread live segments", count <= 4 or not event["is_live"], event, f"{count} segments were waiting")
            if event["kind"] == "edge" and event["cause"] == "rebalance" and previous and not self.follows_pause(playback, event, 1):
                following = next((other for other in events[index:] if other["kind"] in ("segment", "skip", "operation", "leave")), {"kind": ""})
                if following["kind"] == "segment" and len(channel.renditions[following["sequence"]]) >= len(channel.renditions[previous["sequence"]]):
                    self.expect("rebalancing costs no stall or rendition", following["bitrate"] >= 0.9 * previous["bitrate"] and not following["stall"], following,
                                f"{previous['bitrate']} became {following['bitrate']} with a stall of {following['stall']:.2f} s, from {event['previous_edge']} to {event['edge']} live={event['is_live']}")
                regions = self.deployment["regions"]
                deaths = [fault for fault in self.faults if fault["fault"] == "kill" and fault["name"].startswith("edge") and 3 < event["time"] - fault["begun_time"] < 10]
                self.expect("no rebalancing out of a region after an edge's death", not any(regions[event["edge"]] != regions[fault["name"]] == regions[event["previous_edge"]] for fault in deaths), event)
            if event["kind"] in ("segment", "part") and not playback["is_lossy"] and not self.list_faults(event["time"] - event["stall"] - 12, event["time"]):
                if not any(other["kind"] in ("retry", "wake", "operation") for other in events[max(0, index - 8):index]):
                    self.expect("no stall on a clean link without a fault", event["stall"] < 0.1, event, f"{playback['channel']} {event['sequence']} stalled {event['stall']:.2f} s live={event['is_live']}", excess=event["stall"])
            if event["kind"] != "segment":
                continue
            if previous is None and not any(other["kind"] == "skip" for other in events[:index]):
                lowest = min(rendition["bitrate"] for rendition in channel.renditions[event["sequence"]].values())
                self.expect("first segment in the lowest rendition", event["bitrate"] == lowest or event["time"] < channel.rendition_save_times.get((event["sequence"], 0), INFINITY) + 1, event, str(event["bitrate"]))
            previous = event

    def check_playlists(self, playback):
        listed = {}
        for event in playback["events"]:
            if event["kind"] == "refusal":
                self.expect("refusal has Retry-After", event["status"] == 503 and event["retry_after"], event, f"{event['status']} {event['cause']} for {event['file']} from {self.names[event['address']]}")
            if event["kind"] == "multivariant":
                rates = [int(text.split("=")[1]) for text in event["bandwidths"]]
                self.expect("BANDWIDTH and max_bitrate", all(nominal <= peak <= 1.25 * nominal for peak, nominal in zip(rates[::2], rates[1::2]))
                            and all(nominal <= (playback["max_bitrate"] or INFINITY) for nominal in rates[3::2]), event, str(rates))
            if event["kind"] != "playlist":
                continue
            is_complete = event["count"] == event["last"] - event["first"] + 1 == event["date_count"]
            if playback["replay"]:
                self.expect("replay playlist has the window", is_complete and event["first"] == 1, event, f"lists {event['first']} to {event['last']}")
                continue
            self.expect("live playlist", is_complete and min(6, event["last"]) <= event["count"] <= 16, event, str(event["uris"]))
            for sequence, uri in enumerate(event["uris"], event["first"]):
                value = (uri, sequence in event["gaps"])
                previous = listed.get((event["address"], event["variant"], sequence), value)
                listed[event["address"], event["variant"], sequence] = value
                self.expect("a listed URI never changes", previous == value, event, f"{previous} became {value} on {self.names[event['address']]}")

    def print_report(self, example_count=8):
        delays = [event["delay"] for events in self.scheduler_delays for event in events]
        print(f"{len(self.faults)} faults; scheduling delays over 20 ms: {len(delays)}, over 100 ms: {sum(delay > 0.1 for delay in delays)}, maximum {max(delays, default=0):.3f} s")
        print("peak link utilization:", dict(self.peak_utilizations))
        print({key: round(value, 1) for key, value in sorted(self.figures.items())})
        for promise, violations in sorted(self.violations.items()):
            print(promise)
            last_time, printed_count, burst_count = 0, 0, 0
            for violation_time, message in sorted(violations):
                burst_count = burst_count + 1 if violation_time - last_time < 6 else 0
                if burst_count < 3 and printed_count < example_count:
                    print("  " + message)
                    printed_count += 1
                last_time = violation_time
        for promise, case_count in sorted(self.case_counts.items()):
            count = len(self.violations.get(promise, []))
            print(f"{'BROKEN' if count else 'held':7}{count:6} of {case_count:<8}{promise}" + f" ({self.starved_counts[promise]} starved)" * bool(self.starved_counts[promise]))


if __name__ == "__main__":
    checker = Checker(sys.argv[1]).check_record()
    checker.print_report(int(sys.argv[2]) if len(sys.argv) > 2 else 8)
    sys.exit(1 if checker.violations else 0)
