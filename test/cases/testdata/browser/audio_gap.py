"""Plays a stream with a lost upload in Chromium's own player."""
import statistics
import time
from pathlib import Path
from typing import Optional

from browser_harness import APPLICATION_URL, CONTENT_KEY, Browser, Deployment, Encoder, encode_media, report_result
from stock_pages import open_stock_page


class LossyEncoder(Encoder):
    """Lists the files in lost_paths, but does not upload them."""

    lost_paths: tuple[str, ...] = ()

    def upload_file(self, path: str, body: Optional[bytes] = None) -> None:
        if path not in self.lost_paths:
            super().upload_file(path, body)


def check_sound_after_gap(lost_tracks: str, is_encrypted: bool) -> None:
    """Reports whether the sound is shifted after a gap in lost_tracks, where 0 is the video and 1 the audio. is_encrypted selects AES-128."""
    deployment = Deployment()
    browser = Browser(deployment)
    Path("content.key").write_bytes(CONTENT_KEY)
    Path("key.info").write_text(f"{APPLICATION_URL}key\ncontent.key\n")
    arguments = ("-hls_key_info_file", "key.info") if is_encrypted else ()
    encoder = LossyEncoder(deployment, encode_media("media", 110, container="mpegts", bitrates=("100k",), languages=("en",), arguments=arguments)).start_push(7)
    deployment.wait_for_sequence(7)
    page = open_stock_page(browser, "native", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8")
    page.wait_for_picture(1)
    gap_index = encoder.next_index + 1
    encoder.lost_paths = tuple(f"{track}/{gap_index}.ts" for track in lost_tracks)
    page.wait_for_picture(2 * gap_index + 6)
    start_time = time.time()
    time.sleep(5)
    offset = statistics.median((sample["audio_second"] - int(sample["picture"]) + 8) % 16 - 8 for sample in page.list_samples(start_time) if sample["language"] and sample["picture"])
    report_result(abs(offset) > 1, f"after the gap, the sound is {offset} s ahead of the picture")
