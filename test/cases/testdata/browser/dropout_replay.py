"""A replay behind the gateway that starts with the first of four segments that lack their separate fMP4 audio."""
from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, Page, encode_media
from stock_pages import open_stock_page, start_gateway

# The content seconds at which the audio stops and returns.
DROPOUT_START_SECOND, DROPOUT_END_SECOND = 14, 22


def start_dropout_replay(player_name: str) -> Page:
    """With --control no audio is lost."""
    deployment = Deployment()
    browser = Browser(deployment)
    encoder = Encoder(deployment, encode_media("media", 70, languages=("en",)))
    encoder.is_omitted = lambda track, index: not IS_CONTROL and track == "2" and DROPOUT_START_SECOND <= 2 * index < DROPOUT_END_SECOND
    encoder.start_push(history_count=6)
    deployment.wait_for_sequence(13)
    return open_stock_page(browser, player_name, start_gateway(deployment, "gateway") + f"?sequence={DROPOUT_START_SECOND // 2 + 1}")
