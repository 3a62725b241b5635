#!/usr/bin/env python3
"""Behind the gateway, Shaka Player must show a live cue of 7 s until its end. With --control it plays from an edge."""
import os

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, Page, encode_media, report_result, wait_until

deployment = Deployment()
browser = Browser(deployment)
library = open(os.environ["BROWSER_CHECKOUT"] + "/node_modules/shaka-player/dist/shaka-player.compiled.js", "rb").read()
browser.routes["/shaka.js"] = lambda _: (200, "text/javascript", library)
encode_media("media", 50, languages=("en",), subtitles=("en",))
for index in range(25):
    with open(f"media/sen/{index}.vtt", "w") as text_file:
        text_file.write("WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:0\n\n" + ("00:00:21.000 --> 00:00:28.000\nen 21\n\n" if 10 <= index <= 13 else ""))
Encoder(deployment, "media").start_push()
deployment.wait_for_sequence(4)
url = f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8"
if not IS_CONTROL:
    deployment.start_process("gateway", ["./spillway", "gateway", "final"])
    url = wait_until(lambda: next((line.strip() for line in open("gateway.log") if line.startswith("http://")), ""), 10, "the gateway prints its URL")
    url += "?subtitles=en"
page = Page(browser, "shaka")
page.evaluate_expression(f"""
window.player = Object.assign(new EventTarget(), {{ getStatus: () => ({{}}) }});
document.head.append(Object.assign(document.createElement("script"), {{ src: "/shaka.js", async onload() {{
  const stock = new shaka.Player();
  await stock.attach(video);
  await stock.load("{url}");
  stock.selectTextTrack(stock.getTextTracks()[0]);
}} }})); 0""")
page.wait_for_picture(30)
last_second = max(sample["picture"] for sample in page.list_samples() if sample["text"])
report_result(last_second < 27, f"the cue from 21 to 28 s was shown until {last_second} s")
