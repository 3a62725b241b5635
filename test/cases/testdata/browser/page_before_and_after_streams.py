#!/usr/bin/env python3
"""The page must ignore a rewind before the broadcast, hide the last subtitle after it, and restart the newest stream. It must also fit a phone, and refuse an HTTP token_url."""
from browser_harness import *

LIST_HIDDEN_CONTROLS = """[...document.querySelectorAll("button, select")].filter((element) => {
  const { left, right, top, bottom, width } = element.getBoundingClientRect();
  return width > 0 && (right > innerWidth || (element === retryButton && document.elementFromPoint((left + right) / 2, (top + bottom) / 2) !== element));
}).map(({ id }) => id)"""


def list_hidden_controls(page: Page) -> list[str]:
    names = []
    for width, height in (390, 844), (320, 568), (568, 320):
        page.call_method("Emulation.setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=True)
        time.sleep(0.6)
        names += [f"{name} at {width}x{height}" for name in page.evaluate_expression(LIST_HIDDEN_CONTROLS)]
    page.call_method("Emulation.clearDeviceMetricsOverride")
    return names


deployment, problems = Deployment(edge_counts=(1,)), []
for name, first_second in ("first", 0), ("second", 100):
    encode_media(name, 60, first_second=first_second, languages=("en", "es"), subtitles=("en",))
browser = Browser(deployment)
page = Page(browser, fragment=f"channel=final&token={deployment.create_token('hls')}&subtitles=en")
wait_until(lambda: page.get_sample().get("state") == "not_started", 30, "the page waits for the broadcast")
page.run_action("rewindButton.click()")
for name in "first", "second":
    encoder = Encoder(deployment, name)
    encoder.master_text = encoder.master_text.replace("text_en", "English for the deaf and hard of hearing (SDH)")
    encoder.start_push()
    page.wait_for_playback()
    if not page.get_sample()["isLive"]:
        problems.append(f"the {name} stream plays as a replay")
    wait_until(lambda: page.get_sample()["text"], 20, "a subtitle shows")
    encoder.end_stream()
    wait_until(lambda: page.get_sample()["state"] == "ended", 40, "the page shows the end")
    if not wait_until(lambda: not page.get_sample()["text"], 3):
        problems.append(f"the subtitle {page.get_sample()['text']!r} stays after the end")
start_time = time.time()
page.run_action("replayButton.click()")
sample = wait_until(lambda: next((sample for sample in page.list_samples(start_time) if sample["state"] == "playing" and sample["picture"] is not None), None), 20, "the replay plays")
if not 100 <= sample["picture"] < 104:
    problems.append(f"the replay starts at content second {sample['picture']}, expected 100")
problems += list_hidden_controls(page)
menus = page.evaluate_expression("[audioMenu.innerHTML, subtitleMenu.innerHTML]")
page.print_record()

page = Page(browser, "denied", fragment=f"channel=final&token_url={APPLICATION_URL}token")
if not wait_until(lambda: page.get_sample().get("error") == "invalid_options", 10):
    problems.append(f"with an HTTP token_url the page says {page.evaluate_expression('messageText.textContent')!r}")
page.run_action(f"[audioMenu.innerHTML, subtitleMenu.innerHTML] = {json.dumps(menus)}; audioMenu.hidden = subtitleMenu.hidden = false")
problems += list_hidden_controls(page)
report_result(bool(problems), f"problems: {problems}")
