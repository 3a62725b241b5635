#!/usr/bin/env python3
"""Each audio URL that a live MPD has listed must still answer 2 to 3 s later, after the audio's uploads have stalled for 7 s and then caught up. The control has no stall."""
import xml.etree.ElementTree as ElementTree
from collections.abc import Callable
from players_harness import *

NAMESPACE = "{urn:mpeg:dash:schema:mpd:2011}"


def start_timed_push(encoder: Encoder, history_seconds: float, total_seconds: float, get_delay: Callable[[str, float], float | None]) -> threading.Thread:
    """get_delay takes a track and a file's end time, and returns the upload's delay in seconds, or None to omit the file."""
    uploads = []
    for track, playlist in encoder.playlists.items():
        end = 0.0
        for index, segment in enumerate(playlist.segments):
            start, end = end, end + segment["duration"]
            if start < total_seconds - 0.1 and (delay := get_delay(track, end)) is not None:
                uploads.append((end + delay, track, index, end >= total_seconds - 0.1))

    def push_files() -> None:
        start_time = time.time()
        for due, track, index, is_last in sorted(uploads):
            time.sleep(max(0, start_time + min(due, history_seconds) / 20 + max(0, due - history_seconds) - time.time()))
            if track == "0":
                encoder.upload_file("master.m3u8", encoder.master_text.encode())
            encoder.upload_track(track, index, is_last)

    encoder.upload_file("master.m3u8", encoder.master_text.encode())
    thread = threading.Thread(target=push_files, daemon=True)
    thread.start()
    return thread


def list_audio_urls(mpd_url: str, root: ElementTree.Element) -> list[str]:
    base_url = urllib.parse.urljoin(mpd_url, root.findtext(NAMESPACE + "BaseURL", ""))
    audio_set = next(element for element in root.iter(NAMESPACE + "AdaptationSet") if "audio" in element.get("mimeType", "") + element.get("contentType", ""))
    template = next(audio_set.iter(NAMESPACE + "SegmentTemplate"))
    pattern, urls, timestamp = template.get("media").replace("$RepresentationID$", audio_set.find(NAMESPACE + "Representation").get("id")), [], 0
    for element in template.iter(NAMESPACE + "S"):
        timestamp = int(element.get("t", timestamp))
        for _ in range(int(element.get("r", 0)) + 1):
            urls.append(urllib.parse.urljoin(base_url, pattern.replace("$Time$", str(timestamp))))
            timestamp += int(element.get("d"))
    return urls


deployment = Deployment(edge_counts=(1,))
deployment.start_ingest()
start_timed_push(Encoder(deployment, encode_media("media", 40)), 8, 40, lambda track, end: max(0, 23 - end) if track == "2" and end > 15 and not IS_CONTROL else 0)
deployment.wait_for_sequence(4)
mpd_url, request_times, statuses, deadline = deployment.get_dash_url(), {}, {}, time.time() + 24
while time.time() < deadline:
    response = fetch_url(mpd_url, SCRIPT_HEADERS)
    if "Location" in response.headers:
        mpd_url = urllib.parse.urljoin(mpd_url, response.headers["Location"])
        continue
    root = ElementTree.fromstring(response.text)
    mpd_url = urllib.parse.urljoin(mpd_url, root.findtext(NAMESPACE + "Location", ""))
    for url in list_audio_urls(mpd_url, root):
        request_times.setdefault(url, time.time() + 2)
    statuses |= {url: fetch_url(url, SCRIPT_HEADERS).status for url, request_time in request_times.items() if url not in statuses and request_time < time.time()}
    time.sleep(1)
failures = {url.rpartition("/")[2]: status for url, status in statuses.items() if status != 200}
report_result(bool(failures), f"of {len(statuses)} listed audio URLs, these have failed: {failures}")
