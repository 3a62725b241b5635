#!/usr/bin/env python3
"""Admitted viewers must keep playing when later viewers overflow to the CDN.

Trigger: native viewers fill two edges of 20 Mbit/s at their lowest rendition. Then one CDN viewer plays 5 Mbit/s live.
--control has no CDN viewer.
"""
import collections, time
from guard_harness import *

deployment = Deployment(edge_count=2, capacity="20Mbps", has_cdn=True)
deployment.start_nodes()
deployment.start_cdn()
deployment.start_publisher(renditions="1Mbps,5Mbps", history="10s")
viewer_names = [f"viewer-{index}" for index in range(36)]
for name in viewer_names:
    deployment.start_watch(name, deployment.mint_token("udp", sub=name))
    time.sleep(0.2)
time.sleep(4)


def join_cdn():
    playlist = deployment.join_hls(deployment.mint_token(), query="")[1]
    return next((uri.removesuffix("0/live.m3u8") for uri in list_playlist_uris(playlist) if CDN_ADDRESS in uri), None)


def count_segments():
    return collections.Counter({name: deployment.count_watched_segments(name) for name in viewer_names})


assert wait_until(join_cdn, 15), "steering does not offer the CDN"
base_url, segment_counts, statuses = join_cdn(), count_segments(), collections.Counter()
time.sleep(6)
playing_names = set(count_segments() - segment_counts)
assert len(playing_names) >= 20, f"only {len(playing_names)} viewers play"
for index in range(14):
    start_time = time.time()
    if index == 9:
        segment_counts = count_segments()
    if not IS_CONTROL:
        statuses[send_request(f"{base_url}1/{deployment.list_saves()[-1]['sequence'] - 1}.bin")[0]] += 1
    time.sleep(max(0, start_time + 2 - time.time()))
stopped_names = playing_names - set(count_segments() - segment_counts)
for name in sorted(stopped_names)[:1]:
    print(name, deployment.list_watch_events(name)[-3:])
exit_with_finding(stopped_names, f"{len(stopped_names)} of {len(playing_names)} playing viewers got no segment in the last 10 s; the CDN's statuses are {dict(statuses)}")
