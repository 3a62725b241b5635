#!/usr/bin/env python3
"""Two encoders send one channel through a publisher each. The primary encoder is overloaded for a while, and stays 5.4 s behind. Then it stops.
The standby had every segment, so the takeover must lose none. --control leaves the overload out."""
from origin_cluster import *

SEGMENT_COUNT, PRIMARY_SEGMENT_COUNT = 18, 12


def get_delay(name, index):
    """Returns the seconds by which the encoder name sends segment index later than a steady one."""
    if name == "standby":
        return 0.8
    return 0 if IS_CONTROL else 0.6 * min(index, 9)


def push_segments(name, count):
    url = urls[name] + "/final"
    for index in range(count):
        time.sleep(max(0, start_time + 2 * index + get_delay(name, index) - time.time()))
        listed_indexes = range(max(0, index - 4), index + 1)
        playlist = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{listed_indexes[0]}\n"
        playlist += "".join(f"#EXTINF:2.000000,\n{listed_index}.ts\n" for listed_index in listed_indexes)
        send_request(f"{url}/master.m3u8", method="PUT", body=b"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=200000,RESOLUTION=160x90\n0/index.m3u8\n")
        send_request(f"{url}/0/{index}.ts", method="PUT", body=marked[name][index])
        send_request(f"{url}/0/index.m3u8", method="PUT", body=playlist.encode())


cluster = Cluster()
cluster.start_nodes()
segments = encode_segments(SEGMENT_COUNT)
marked = {name: mark_segments(segments, name) for name in ("primary", "standby")}
indexes = {compute_digest(segment): index for name in marked for index, segment in enumerate(marked[name])}
urls = {"primary": cluster.start_ingest("primary", 24801), "standby": cluster.start_ingest("standby", 24802)}
start_time = time.time()
threading.Thread(target=push_segments, args=("primary", PRIMARY_SEGMENT_COUNT), daemon=True).start()
push_segments("standby", SEGMENT_COUNT)
time.sleep(2)
assert len(cluster.list_saves("primary")) >= 4, "the primary publisher saved fewer than 4 segments"
replay = [indexes[entry["digest"]] for entry in cluster.read_replay("final") if entry["digest"]]
lost_count = SEGMENT_COUNT - len(set(replay))
repeated_count = max(earlier + 1 - later for earlier, later in zip(replay, replay[1:]))
report_result(lost_count > 0 or repeated_count > 1, f"the replay is {replay}: {lost_count} segments are lost (expected 0), and a takeover repeated {repeated_count} (expected at most 1)")
