"""Shows what stock players do behind a plain web server after a pause with a backlog, and at gaps of separate audio.

Run it as root from a checkout: python3 test/cases/testdata/browser/plain_server_pauses.py
"""
import json
import os
import sys
import time
from datetime import datetime, timezone
from pathlib import Path
from typing import Callable

from browser_harness import Browser, Deployment, encode_media
from plain_server import PlainServer, add_stream, count_segments
from stock_pages import open_stock_page

PAUSE_START, DURATION = 8, 60


def pause_stream(pause_seconds: float) -> Callable[[float], tuple[int, bool]]:
    """The playlist stands still for pause_seconds, and then gets all missed segments at once."""
    return lambda seconds: (count_segments(PAUSE_START if PAUSE_START < seconds < PAUSE_START + pause_seconds else seconds), False)


def format_dates(_: str, index: int) -> str:
    date = datetime.fromtimestamp(first_date + 2 * index, timezone.utc).isoformat(timespec="milliseconds")
    return "#EXT-X-DISCONTINUITY\n" * (index == 24) + f"#EXT-X-PROGRAM-DATE-TIME:{date}\n"


def measure_added_delay(pictures: list[tuple[float, float]]) -> float:
    """pictures holds the wall time and the content time of each picture."""
    (first_time, first_content), (last_time, last_content) = pictures[20], pictures[-1]
    return round(last_time - first_time - (last_content - first_content), 1)


deployment = Deployment(edge_counts=(1,))
browser = Browser(deployment)
encode_media("fmp4", 90, bitrates=("100k", "300k"), languages=("en",))
encode_media("mpegts", 90, container="mpegts", bitrates=("100k",))
PlainServer()
first_date = time.time() - 16
processes = {name: deployment.start_process(name, [sys.executable, os.environ["BROWSER_CHECKOUT"] + "/test/cases/testdata/regressions/lib/players.py", name, str(DURATION - 25),
                                                   add_stream("mpegts", pause_stream(10)), f"{name}.json"]) for name in ("vlc", "mpv-pictures", "playbin3")}
chromium = open_stock_page(browser, "native", add_stream("mpegts", pause_stream(10)))
long_pause = open_stock_page(browser, "shaka", add_stream("fmp4", pause_stream(16), get_tags=format_dates))
audio_gaps = open_stock_page(browser, "shaka", add_stream("fmp4", pause_stream(0), get_tags=lambda path, index: "#EXT-X-GAP\n" * (path.startswith("2/") and 14 <= index < 18)))
time.sleep(DURATION)
for name, process in processes.items():
    process.wait()
    print(f"{name}, after a pause of 10 s, has an added delay of:", measure_added_delay(json.loads(Path(f"{name}.json.pictures").read_text())))
print("Chromium, after a pause of 10 s, has an added delay of:", measure_added_delay([(sample["time"], sample["picture"]) for sample in chromium.list_samples() if sample["picture"]]))
print("Shaka Player, after a pause of 16 s and a later discontinuity, freezes for:", [seconds for _, seconds in long_pause.list_freezes()])
print("Shaka Player, at four gaps of the audio, errors:", [event["detail"] for event in audio_gaps.list_events("error")])
