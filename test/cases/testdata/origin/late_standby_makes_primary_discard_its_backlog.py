#!/usr/bin/env python3
"""The origin is unreachable for 14 s, and the standby's encoder starts in that time. The standby reaches the origin 2 s before the primary.
It continues with its first segment, and the primary discards the older ones, which no publisher has saved.
--control starts the standby's encoder before the outage."""
from origin_cluster import *

SEGMENT_COUNT = 18
MULTIVARIANT_PLAYLIST = b"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=200000,RESOLUTION=160x90\n0/index.m3u8\n"
cluster = Cluster()
cluster.start_nodes()
segments = encode_segments(SEGMENT_COUNT)
urls = {name: cluster.start_ingest(name, port) + "/final" for name, port in (("primary", 25001), ("standby", 25002))}
indexes_by_digest, accepted_indexes = {}, set()
start_time = time.time()


def sleep_until(offset):
    time.sleep(max(0, start_time + offset - time.time()))


def push_segments(name, first_index, end_index, delay):
    for sequence, index in enumerate(range(first_index, end_index)):
        sleep_until(2 * index + delay)
        segment = mark_segments([segments[sequence]], f"{name}{index}")[0]
        indexes_by_digest[compute_digest(segment)] = index
        playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:0\n" + "".join(f"#EXTINF:2,\n{listed}.ts\n" for listed in range(sequence + 1))
        files = (("master.m3u8", MULTIVARIANT_PLAYLIST), (f"0/{sequence}.ts", segment), ("0/index.m3u8", playlist.encode()))
        if all(send_request(f"{urls[name]}/{path}", method="PUT", body=body)[0] == 200 for path, body in files):
            accepted_indexes.add(index)


for arguments in (("primary", 0, SEGMENT_COUNT, 0), ("standby", 2 if IS_CONTROL else 10, SEGMENT_COUNT, 0.3)):
    threading.Thread(target=push_segments, args=arguments, daemon=True).start()
sleep_until(9)
cluster.apply_rules(cluster.get_uplink_rule("primary"), cluster.get_uplink_rule("standby"))
sleep_until(23)
cluster.apply_rules(cluster.get_uplink_rule("primary"))
sleep_until(25)
cluster.apply_rules()
sleep_until(2 * SEGMENT_COUNT + 5)
replay = [indexes_by_digest.get(entry["digest"], "gap") for entry in cluster.read_replay("final")]
assert accepted_indexes >= set(range(8, 13)), f"the primary did not accept segments 8 to 12: {accepted_indexes}"
lost_indexes = sorted(accepted_indexes - set(replay))
report_result(bool(lost_indexes), f"the replay lacks the accepted segments {lost_indexes}: {replay}")
