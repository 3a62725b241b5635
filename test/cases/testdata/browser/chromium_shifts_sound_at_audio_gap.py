#!/usr/bin/env python3
"""Chromium's own player must keep the sound in step after a gap in only the separate audio. With --control the video has the gap too."""
import statistics
import time
from typing import Optional

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result
from stock_pages import open_stock_page


class LossyEncoder(Encoder):
    """Lists the files in lost_paths, but does not upload them."""

    lost_paths: tuple[str, ...] = ()

    def upload_file(self, path: str, body: Optional[bytes] = None) -> None:
        if path not in self.lost_paths:
            super().upload_file(path, body)


deployment = Deployment()
browser = Browser(deployment)
encoder = LossyEncoder(deployment, encode_media("media", 110, container="mpegts", bitrates=("100k",), languages=("en",))).start_push(7)
deployment.wait_for_sequence(7)
page = open_stock_page(browser, "native", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8")
page.wait_for_picture(1)
gap_index = encoder.next_index + 1
encoder.lost_paths = tuple(f"{track}/{gap_index}.ts" for track in ("01" if IS_CONTROL else "1"))
page.wait_for_picture(2 * gap_index + 6)
start_time = time.time()
time.sleep(5)
offset = statistics.median((sample["audio_second"] - int(sample["picture"]) + 8) % 16 - 8 for sample in page.list_samples(start_time) if sample["language"] and sample["picture"])
report_result(abs(offset) > 1, f"after the gap, the sound is {offset} s ahead of the picture")
