#!/usr/bin/env python3
"""A source's dropout of 20 s inside a GOP must not affect players that join over 20 s after it, with `dvr` or a short replay. The control has no dropout.

Other arguments name the players as PLAYER:QUERY.
"""
from players_harness import *

PLAYER_SPECIFICATIONS = [argument for argument in sys.argv[1:] if ":" in argument] or ["chromium:dvr=5m", "video.js:dvr=5m", "video.js:replay=6s"]
SELECTION = "1" if IS_CONTROL else "not(between(t,5,25))"
JOIN_SECOND, MAX_START_LAG_SECONDS, MAX_FREEZE_SECONDS = 48, 16, 2
deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
encode_media("source", 90, container="mpegts", videos=((160, 90, "60k"),), languages=())
browser = Browser(deployment)
players = [Player(browser, specification.partition(":")[0]) for specification in PLAYER_SPECIFICATIONS]
deployment.start_process("encoder", [
    "ffmpeg", "-v", "error", "-re", "-i", "source/0/index.m3u8", "-vf", f"select='{SELECTION}'", "-af", f"aselect='{SELECTION}'",
    *"-vsync passthrough -c:v libx264 -preset ultrafast -g 50 -sc_threshold 0 -c:a aac -aac_coder fast -b:a 32k -f hls -hls_time 1.9 -method PUT".split(),
    deployment.ingest_url + "final/index.m3u8"])
time.sleep(JOIN_SECOND)
target_durations = {query: fetch_playlist(deployment.join_channel(query=query).variants[0]["url"]).target_duration for query in ("", "dvr=5m", "replay=6s")}
print("EXT-X-TARGETDURATION by query:", target_durations)
for player, specification in zip(players, PLAYER_SPECIFICATIONS):
    player.start_playback(deployment.get_join_url(query=specification.partition(":")[2]))
    time.sleep(0.7)
time.sleep(28)
problems = []
for player, specification in zip(players, PLAYER_SPECIFICATIONS):
    print(specification, player.describe_playback())
    if (start_lag := JOIN_SECOND - player.list_shown_seconds()[0]) > MAX_START_LAG_SECONDS:
        problems.append(f"{specification} starts {start_lag:.0f} s behind the encoder")
    if (longest_freeze := max((duration for start, duration in player.list_freezes() if start > 0), default=0)) > MAX_FREEZE_SECONDS:
        problems.append(f"{specification} freezes for {longest_freeze} s")
report_result(bool(problems), "; ".join(problems) or "all players start at their position, and none freezes")
