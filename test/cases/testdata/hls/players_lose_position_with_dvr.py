#!/usr/bin/env python3
"""With dvr=, players at their default settings must keep their position in a pause, rewind, survive their edge while rewound, and return to live.

They must do so with one join and with delta updates, also after discontinuities have passed the skip boundary. --full pauses for 60 s instead of 16.
"""
from hls_harness import *

PAUSE_SECONDS, HISTORY_COUNT = 60 if "--full" in sys.argv else 16, 80
deployment = Deployment(needs_players=True, has_cdn=True)
deployment.start_ingest()
deployment.start_cdn()
container = "mpegts" if "--mpegts" in sys.argv else "fmp4"
encoder = Encoder(deployment, encode_media("media", 2 * HISTORY_COUNT + PAUSE_SECONDS + 100, container, videos=((96, 54, "40k"), (160, 90, "100k")), languages=("en",)))
# No discontinuity follows the paused position closely, because of video_js_resumes_early_before_discontinuity.
encoder.get_tags = lambda track, index, first_index: "#EXT-X-DISCONTINUITY\n" if index - HISTORY_COUNT in (-20, -4, PAUSE_SECONDS // 2 + 8) else ""
encoder.start_push(history_count=HISTORY_COUNT)
browser = Browser(deployment)
players = {(name, query): Player(browser, name) for name, query in (("hls.js", ""), ("shaka", ""), ("video.js", ""), ("hls.js", "&start=cdn"), ("shaka", "&start=cdn"))}
page = Player(browser, "page")
deployment.wait_for_sequence(HISTORY_COUNT + 1)
deployment.wait_for_cdn()
for (_, query), player in players.items():
    player.start_playback(deployment.get_join_url(query="dvr=2m" + query))
page.evaluate_expression(f'location = "https://{deployment.steering_addresses[0]}/player/#channel=final&dvr=2m&token={deployment.token}"')
failures = []


def run_everywhere(expression):
    return {key: player.evaluate_expression(expression) for key, player in players.items()}


def expect_playback(step, starts, timeout=20):
    """Waits until each player is 3 s past its start, and requires that it has not jumped beyond."""
    start_time, pending = time.time(), dict(starts)
    while pending and time.time() < start_time + timeout:
        time.sleep(0.2)
        for key, start in list(pending.items()):
            if (distance := players[key].evaluate_expression("video.currentTime") - start) > 3:
                del pending[key]
                print(f"{step}: {key} has played {distance:.1f} s after {time.time() - start_time:.1f} s")
                failures.extend([f"{step}: {key} has jumped by {distance:.1f} s"] if distance > time.time() - start_time + 1 else [])
    failures.extend(f"{step}: {key} does not play" for key in pending)


wait_until(lambda: all(player.list_playing_samples() for player in players.values()) and page.evaluate_expression("video.played.length"), 40, "playback starts")
time.sleep(2)
paused_positions, paused_sequence = run_everywhere("video.pause(); video.currentTime"), page.evaluate_expression("video.pause(); player.getStatus().sequence")
time.sleep(PAUSE_SECONDS)
run_everywhere("video.play(); 0")
expect_playback("pause", paused_positions)
page.evaluate_expression("playButton.click()")
time.sleep(2)
status, label = page.evaluate_expression("player.getStatus()"), page.evaluate_expression("position.innerText")
print("page:", status, label)
if status["state"] != "playing" or not 0 <= status["sequence"] - paused_sequence <= 4 or status["behindLiveSeconds"] < PAUSE_SECONDS or not label.startswith("\u2212"):
    failures.append(f"the page has paused in segment {paused_sequence}, and now has {status} and shows {label}")
live_end = '(window.shaka ? player.seekRange().end : window.Hls ? player.liveSyncPosition : player.seekable().end(0))'
expect_playback("rewind", run_everywhere(f"video.currentTime = {live_end} - 100"))
reloads = run_everywhere('performance.getEntriesByType("resource").filter(({ name }) => name.includes("_HLS_skip")).length')
print("delta updates:", reloads, page.evaluate_expression('performance.getEntriesByType("resource").filter(({ name }) => name.includes("_HLS_skip")).length'))
failures += [f"{key} has only {count} delta updates" for key, count in reloads.items() if count < PAUSE_SECONDS / 2]
deployment.stop_process(deployment.find_edge_name(players["hls.js", ""].get_segment_url()))
expect_playback("failover", run_everywhere("video.currentTime"))
time.sleep(3)
expect_playback("return to live", run_everywhere(f"video.currentTime = {live_end} - 2"))
for key, player in players.items():
    print(key, "freezes:", player.list_freezes(), "errors:", player.list_errors()[:4])
    if player.has_failed() or sum("index.m3u8" in request["url"] for request in player.list_requests()) != 1:
        failures.append(f"{key} has failed or joined again")
report_result(bool(failures), "; ".join(failures) or "all players have kept their position")
