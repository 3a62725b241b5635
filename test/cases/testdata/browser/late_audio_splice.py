"""A stock player behind the gateway, whose separate fMP4 audio becomes late after its join and before a splice."""
import shutil

from browser_harness import Browser, Deployment, Encoder, encode_media, report_result
from late_audio import LateAudioEncoder
from stock_pages import open_stock_page, start_gateway

FIRST_LATE_INDEX, SPLICE_INDEX = 7, 10


class SlowingEncoder(LateAudioEncoder):
    def upload_track(self, track: str, index: int, is_last: bool) -> None:
        (LateAudioEncoder if index >= FIRST_LATE_INDEX else Encoder).upload_track(self, track, index, is_last)


def report_steps_at_splice(player_name: str, join_sequence: int) -> None:
    deployment = Deployment()
    browser = Browser(deployment)
    encoder = SlowingEncoder(deployment, encode_media("first", 2 * SPLICE_INDEX, languages=("en",)))
    successor = Encoder(deployment, encode_media("second", 30, first_second=2 * SPLICE_INDEX, languages=("en",)))
    for track, segments in encoder.playlists.items():
        del segments[SPLICE_INDEX:]
        for segment in successor.playlists[track]:
            shutil.copy(f"second/{track}/{segment['uri']}", f"first/{track}/second-{segment['uri']}")
            segments.append({**segment, "uri": "second-" + segment["uri"]})
    encoder.get_tags = lambda index: "#EXT-X-DISCONTINUITY\n" * (index == SPLICE_INDEX)
    encoder.start_push()
    deployment.wait_for_sequence(join_sequence)
    page = open_stock_page(browser, player_name, start_gateway(deployment, "gateway"))
    page.wait_for_picture(32)
    page.print_record()
    steps = [(before, after) for _, before, after in page.list_picture_steps()]
    report_result(bool(steps), f"the picture's steps are {steps}")
