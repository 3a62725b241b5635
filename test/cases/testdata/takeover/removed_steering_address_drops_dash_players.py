#!/usr/bin/env python3
"""steering-4 is removed by the guide's steps, while a DASH client reloads its join's URL there every 2 s, as ffmpeg and VLC do.

The address must stay with its successors while it is in use. In the control the client reloads the URL of an HLS join.
"""
import http.client
import signal
import time
from pathlib import Path

from takeover_harness import IS_CONTROL, Region, run_case, wait_until


def check_removal() -> tuple[bool, str]:
    region = Region(4, 4).start("--listen 127.0.0.1:8080")
    target = f"http://127.0.0.1:8080/token/{Path('core/spool/ingest.token').read_text().strip()}/ingest/final/@1"
    region.start_process("core", "ffmpeg -v error -re -f lavfi -i testsrc=s=160x90:r=10 -f lavfi -i sine -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -b:v 100k "
                         "-c:a aac -b:a 32k -f hls -hls_time 2 -hls_segment_type fmp4 -hls_fmp4_init_resend 1 -master_pl_name master.m3u8 -master_pl_publish_rate 1 "
                         f"-method PUT -hls_segment_filename {target}/%d.m4s {target}/index.m3u8")
    url = region.create_join_url("viewer", 4)
    if not IS_CONTROL:
        url = url.replace("/hls/", "/dash/").replace(".m3u8", ".mpd")
    wait_until(lambda: region.fetch_url(url)[0] in (200, 302), 30, "the channel")
    region.steering_count = 3
    region.write_config(region.format_config())
    region.supervisors["machine4"].send_signal(signal.SIGHUP)
    time.sleep(2)
    print("reload:", *region.run_operator_command("reload"))
    start_time = success_time = time.time()
    while time.time() - start_time < 85 and time.time() - success_time < 15:
        try:
            if region.fetch_url(url)[0] in (200, 302):
                success_time = time.time()
        except (OSError, http.client.HTTPException) as error:
            print(f"{time.time() - start_time:.0f} s: {error!r}")
        time.sleep(2)
    return time.time() - success_time >= 15, f"the last answer came {success_time - start_time:.0f} s after the removal, of {time.time() - start_time:.0f} s"


run_case(check_removal)
