"""Plays a channel with subtitles in Shaka Player through an encoder's outage."""
import time

from browser_harness import CDN_ADDRESS, IS_CONTROL, Browser, Deployment, start_cdn, start_ffmpeg, wait_until
from stock_pages import open_stock_page

RESTART_SECOND = 14 if IS_CONTROL else 200


def play_through_outage(outage_seconds: float, uses_cdn: bool = False) -> tuple[int, int, list[float]]:
    """Returns, for the time after the outage, the number of samples without a subtitle, that of all samples, and each freeze in seconds."""
    deployment = Deployment(publisher_arguments=())
    if uses_cdn:
        start_cdn(deployment, share="100%")
    browser = Browser(deployment)
    start_ffmpeg(deployment, 100, arguments=["-muxdelay", "0"])
    deployment.wait_for_sequence(4)
    page = open_stock_page(browser, "shaka", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8")
    wait_until(lambda: page.get_sample().get("text"), 30, "the page shows subtitles")
    if uses_cdn:
        wait_until(lambda: CDN_ADDRESS in page.evaluate_expression("performance.getEntriesByType('resource').findLast(({ name }) => name.includes('.vtt')).name"), 10,
                   "the subtitles come from the CDN")
    time.sleep(4)
    if not IS_CONTROL:
        deployment.stop_process("ffmpeg-final")
        time.sleep(outage_seconds)
        start_ffmpeg(deployment, 100, RESTART_SECOND, arguments=["-muxdelay", "0"])
    page.wait_for_picture(RESTART_SECOND + 16)
    page.print_record()
    samples = [sample for sample in page.list_samples() if (sample["picture"] or 0) > RESTART_SECOND + 1]
    missing_count = sum(not sample["text"] for sample in samples)
    return missing_count, len(samples), [seconds for _, seconds in page.list_freezes(samples[0]["time"])]
