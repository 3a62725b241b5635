#!/usr/bin/env python3
"""A DASH viewer that a full edge has lowered must play on when the supervisor replaces the edge's process and the edge then has room.
The other viewers leave at that time, as native ones do. In the control they leave without a restart."""
from players_harness import *

deployment = Deployment(edge_counts=(1,), capacity="4Mbps", needs_players=True, is_supervised=True)
deployment.start_ingest()
browser = Browser(deployment)
players = [Player(browser, name) for name in ("dash.js", "shaka")]
Encoder(deployment, encode_media("media", 120, videos=((160, 90, "60k"), (640, 360, "600k")))).start_push(history_count=6)
deployment.wait_for_sequence(7)
for player in players:
    player.evaluate_expression('window.decodingErrorCount = 0; video.addEventListener("error", () => decodingErrorCount++); 0')
    player.start_playback(deployment.get_dash_url())


def list_heights():
    return [player.evaluate_expression("video.videoHeight") for player in players]


wait_until(lambda: list_heights() == [360, 360], 30, "both players show the higher rendition")
# Shaka Player would sometimes step down by itself.
players[1].evaluate_expression("player.configure({ abr: { enabled: false } })")
has_left = threading.Event()


def hold_share(url):
    while not has_left.wait(2):
        if (response := fetch_url(url, SCRIPT_HEADERS)).status == 200:
            fetch_url(MediaPlaylist(url, response.text).segments[-1]["url"], SCRIPT_HEADERS)


for number in range(26):
    url = fetch_playlist(deployment.get_join_url(query="start=edge", token=deployment.create_token("--subject", f"other-{number}")), SCRIPT_HEADERS, Multivariant).variants[-1]["url"]
    threading.Thread(target=hold_share, args=(url,), daemon=True).start()
wait_until(lambda: list_heights()[1] == 90, 40, "the edge has lowered Shaka Player")
print("heights before the fault:", list_heights())
has_left.set()
time.sleep(0.2)
fault_time = time.time()
if not IS_CONTROL:
    os.kill(int(subprocess.check_output(["pgrep", "-P", str(deployment.processes["cluster"].pid), "-f", "edge-1"]).split()[0]), signal.SIGKILL)
time.sleep(30)
for player in players:
    print(player.name, player.describe_playback(fault_time))
counts = {player.name: len({int(second) for second in player.list_shown_seconds(fault_time)}) for player in players}
error_count = sum(player.evaluate_expression("decodingErrorCount") for player in players)
report_result(min(counts.values()) < 25 or error_count > 0, f"of the next 30 s, the players showed {counts}, with {error_count} decoding errors")
