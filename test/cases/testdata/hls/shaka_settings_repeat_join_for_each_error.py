#!/usr/bin/env python3
"""With the code of docs/guides/hls.md, one Shaka Player must join again once per retry interval after an outage.

The player is on the CDN, which is down for 3 s. The script counts its joins at steering. --control has no outage.
"""
import json, os, re, time
from hls_harness import IS_CONTROL, Browser, Deployment, Encoder, Player, encode_media, report_result, wait_until

deployment = Deployment(edge_counts=(2,), has_cdn=True, needs_players=True)
deployment.start_ingest()
deployment.start_cdn()
Encoder(deployment, encode_media("media", 80, videos=((160, 90, "100k"),))).start_push(history_count=20)
deployment.wait_for_sequence(21)
deployment.wait_for_cdn()
guide_code = re.search(r"(?s)## Configure Shaka Player.*?```js\n(.*?)```", open(os.environ["HLS_CHECKOUT"] + "/docs/guides/hls.md").read())[1]
players = [Player(browser, "shaka") for browser in [Browser(deployment)] * 3]
for player in players:
    player.evaluate_expression(f'loadScript("shaka-player/dist/shaka-player.compiled.js").then(() => {{ const url = {json.dumps(deployment.get_join_url(query="start=cdn"))}; {guide_code} }}); 0')
    wait_until(lambda: player.evaluate_expression("video.played.length"), 30, "playback starts")
time.sleep(4)
start_time = time.time()
if not IS_CONTROL:
    deployment.stop_process("nginx")
    time.sleep(3)
    deployment.start_cdn()
time.sleep(15)
join_counts = [sum("index.m3u8" in request["url"] and request["time"] > start_time for request in player.list_requests()) for player in players]
report_result(max(join_counts) > 9, f"joins of each player after the start of the outage: {join_counts}")
