"""Plays one interruption of a live stream in stock players with default settings, and prints a line for each player.

Run it as root from a checkout: python3 test/cases/testdata/browser/interruption_matrix.py --help
"excess" is the frozen time beyond the interruption's length. "delay" is the time from capture to display, before and after it.
"""
import argparse
import json
import os
import signal
import subprocess
import sys
import time

from browser_harness import CONTENT_KEY, KEY_ID, Browser, Deployment, Encoder, encode_base64, encode_media, package_encrypted_media
from stock_pages import START_STATEMENTS, open_stock_page, select_language

SEGMENT_SECONDS, HISTORY_COUNT, FAULT_INDEX, RECOVERY_SECONDS, MIN_FREEZE_SECONDS = 2, 5, 14, 22, 0.35
RESTART_SECOND = 1024
# The mount that makes the deployment's authority trusted is private to the player's mount namespace.
TRUST_COMMAND = ["unshare", "--mount", "sh", "-c", 'mount --bind secrets/ca.crt /etc/ssl/certs/ca-certificates.crt && exec "$@"', "sh"]

parser = argparse.ArgumentParser()
parser.add_argument("fault", choices=("gap", "restart", "pause"), help="lost uploads, an outage of the encoder, or a pause of the publisher")
parser.add_argument("seconds", type=int)
parser.add_argument("container", choices=("mpegts", "fmp4", "cenc"), help="cenc is only for shaka, and rotates its key every 4 s; its pictures cannot be read, so positions are measured")
parser.add_argument("--multiplexed", action="store_true", help="put the audio into the renditions")
parser.add_argument("--subtitles", action="store_true")
parser.add_argument("--players", default="hls.js,shaka,video.js,native,vlc,mpv-pictures,playbin3")
options = parser.parse_args()


def prepare_media(directory: str, first_second: int) -> str:
    if options.container == "cenc":
        return package_encrypted_media(directory, 100, first_second, packager_arguments=("--crypto_period_duration", "4"))
    return encode_media(directory, 100, first_second, options.container, ("100k",), () if options.multiplexed else ("en",), ("en",) if options.subtitles else (),
                        arguments=("-r", "30000/1001", "-force_key_frames", "expr:eq(mod(n,60),0)"))


def rotate_bytes(data: bytes, count: int) -> bytes:
    return data[count:] + data[:count]


def describe_playback(pictures: list[tuple[float, float]]) -> str:
    """pictures holds the Unix time and the content second of each sample."""
    changes = [after for before, after in zip(pictures, pictures[1:]) if after[1] != before[1] and after[0] < end_time]
    if not (earlier := [change for change in changes if change[0] < fault_time]):
        return "has not started"
    later = changes[len(earlier) - 1:] + [(end_time, changes[-1][1])]
    freezes = [round(after[0] - before[0] - 0.1, 1) for before, after in zip(later, later[1:]) if after[0] - before[0] > MIN_FREEZE_SECONDS]
    steps = [(before[1], after[1]) for before, after in zip(later, later[1:]) if not 0 <= after[1] - before[1] < 0.9]
    delays = [round(shown_time - capture_origins[second >= RESTART_SECOND] - second, 1) for shown_time, second in (later[0], later[-1])]
    return f"excess {sum(freezes) - options.seconds:.1f} s, delay {delays[0]} to {delays[1]} s, freezes {freezes}, steps {steps[:6]}"


deployment = Deployment(edge_counts=(1,), publisher_arguments=())
browser = Browser(deployment)
keys = {encode_base64(rotate_bytes(KEY_ID, count)): encode_base64(rotate_bytes(CONTENT_KEY, count)) for count in range(16)}
subprocess.run(["gst-inspect-1.0", "playbin"], check=True, capture_output=True)
successor = Encoder(deployment, prepare_media("second", RESTART_SECOND)) if options.fault == "restart" else None
encoder = Encoder(deployment, prepare_media("first", 0))
encoder.is_omitted = lambda _, index: options.fault == "gap" and 0 <= SEGMENT_SECONDS * (index - FAULT_INDEX) < options.seconds
encoder.start_push(HISTORY_COUNT)
deployment.wait_for_sequence(HISTORY_COUNT + 2)
pages, desktop_names = [], []
for name in options.players.split(","):
    url = f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8"
    if name in START_STATEMENTS:
        pages.append(open_stock_page(browser, name, url, clear_keys=keys if options.container == "cenc" else None))
    else:
        duration = SEGMENT_SECONDS * (FAULT_INDEX - HISTORY_COUNT) + options.seconds + RECOVERY_SECONDS
        deployment.start_process(name, [*TRUST_COMMAND, sys.executable, os.environ["BROWSER_CHECKOUT"] + "/test/cases/testdata/regressions/lib/players.py", name, str(duration), url, name])
        desktop_names.append(name)
for page in pages:
    if options.subtitles and page.name.strip() in ("hls.js", "video.js"):
        page.wait_for_picture(1)
        select_language(page, "en")
while encoder.next_index < FAULT_INDEX:
    time.sleep(0.01)
fault_time = time.time()
end_time = fault_time + options.seconds + RECOVERY_SECONDS
capture_origins = [fault_time - SEGMENT_SECONDS * FAULT_INDEX, fault_time + options.seconds - RESTART_SECOND]
if successor:
    encoder.is_stopped = True
    time.sleep(options.seconds + SEGMENT_SECONDS)
    successor.start_push()
elif options.fault == "pause":
    time.sleep(SEGMENT_SECONDS / 2)
    deployment.signal_process("publisher", signal.SIGSTOP)
    time.sleep(SEGMENT_SECONDS / 2 + options.seconds)
    deployment.signal_process("publisher", signal.SIGCONT)
time.sleep(end_time - time.time())
for page in pages:
    samples = page.list_samples()
    key = "position" if options.container == "cenc" else "picture"
    line = describe_playback([(sample["time"], round(sample[key], 1)) for sample in samples if sample[key]])
    if options.subtitles and page.name.strip() != "native":
        moving = [after for before, after in zip(samples, samples[1:]) if after["time"] > fault_time and after["picture"] and after["picture"] != before["picture"] and 0.25 < after["picture"] % 1 < 0.75]
        line += f", wrong subtitles in {sum(sample['text'] != 'en %d' % sample['picture'] for sample in moving)} of {len(moving)} samples"
    print(f"{page.name.strip()}: {line}, errors {sorted({str(event['detail'])[:60] for event in page.list_events('error')} - {'bufferStalledError'})}")
for name in desktop_names:
    deployment.processes[name].wait()
    with open(name + ".pictures") as pictures_file:
        print(f"{name}: {describe_playback(json.load(pictures_file))}")
