"""Stock players with default settings in the recorded page of browser_harness."""
import json
import os
import re
import sys
from typing import Optional

import browser_harness
from browser_harness import Browser, Deployment, Page, wait_until

IS_PLAIN_SERVER, USES_GUIDE = "--plain-server" in sys.argv, "--guide" in sys.argv
# video.js keeps its text tracks outside the element.
browser_harness.RECORDER_SCRIPT = "performance.setResourceTimingBufferSize(1e5);" + browser_harness.RECORDER_SCRIPT.replace(
    "Array.from(video.textTracks)", "Array.from(window.stock?.textTracks?.() ?? video.textTracks)")
LIBRARY_PATHS = {"hls.js": "hls.js/dist/hls.min.js", "shaka": "shaka-player/dist/shaka-player.compiled.js", "video.js": "video.js/dist/video.min.js"}
START_STATEMENTS = {
    "hls.js": "window.stock = new Hls(); stock.on(Hls.Events.ERROR, (_, e) => recordEvent('error', e.details + (e.fatal ? ' fatal' : '')));"
              "stock.attachMedia(video); stock.loadSource(url)",
    "shaka": "window.stock = new shaka.Player(); stock.addEventListener('error', (e) => recordEvent('error', [e.detail.code, e.detail.severity]));"
             "if (isEncrypted) stock.configure({ drm: { clearKeys }, manifest: { ignoreDrmInfo: true } });"
             "await stock.attach(video); await stock.load(url); stock.getTextTracks().slice(0, 1).forEach((track) => stock.selectTextTrack(track))",
    "video.js": "window.stock = videojs(video); stock.src({ src: url, type: 'application/x-mpegURL' }); stock.play()",
    "native": "video.crossOrigin = 'anonymous'; video.onerror = () => recordEvent('error', video.error.message); video.src = url",
}


def open_stock_page(browser: Browser, player_name: str, url: str, label: str = "", clear_keys: Optional[dict[str, str]] = None) -> Page:
    path = LIBRARY_PATHS.get(player_name)
    body = open(f"{os.environ['BROWSER_CHECKOUT']}/node_modules/{path}", "rb").read() if path else b""
    browser.routes[f"/library/{player_name}"] = lambda _: (200, "text/javascript", body)
    page = Page(browser, f"{player_name} {label}")
    page.evaluate_expression(
        f"window.clearKeys = {json.dumps(clear_keys)}; window.isEncrypted = Boolean(clearKeys);"
        "window.player = Object.assign(new EventTarget(), { getStatus: () => ({ isLive: false, state: document.querySelector('video').paused ? 'paused' : 'playing' }) });"
        f"document.head.append(Object.assign(document.createElement('script'), {{ src: '/library/{player_name}',"
        f"async onload() {{ const url = {json.dumps(url)}; {START_STATEMENTS[player_name]} }} }})); 0")
    return page


def run_guide_code(page: Page, index: int) -> None:
    """Gives the page's player the code block at index in the section "Keep the language and the subtitles" of docs/guides/hls.md."""
    section = open(os.environ["BROWSER_CHECKOUT"] + "/docs/guides/hls.md").read().split("## Keep the language and the subtitles")[1]
    page.run_action("const player = stock;" + re.findall(r"(?s)```js\n(.*?)```", section)[index])


def start_gateway(deployment: Deployment, name: str, channel: str = "final") -> str:
    """Returns the URL of the multivariant playlist."""
    deployment.start_process(name, ["./spillway", "gateway", channel])
    return wait_until(lambda: next((line.strip() for line in open(f"{name}.log") if line.startswith("http://")), ""), 10, f"{name} prints its URL")


def select_language(page: Page, language: str) -> None:
    """Selects the audio and the subtitles of language through the player's own interface."""
    page.run_action(f"const language = '{language}';" + {
        "hls.js": "stock.audioTrack = stock.audioTracks.findIndex((track) => track.lang === language);"
                  "stock.subtitleTrack = stock.subtitleTracks.findIndex((track) => track.lang === language)",
        "shaka": "stock.selectAudioTrack(stock.getAudioTracks().find((track) => track.language === language));"
                 "stock.selectTextTrack(stock.getTextTracks().find((track) => track.language === language))",
        "video.js": "Array.from(stock.audioTracks()).find((track) => track.language === language).enabled = true;"
                    "Array.from(stock.textTracks()).find((track) => track.language === language).mode = 'showing'",
    }[page.name.split()[0]])


def find_current_edge(page: Page) -> str:
    """Returns the name of the edge that has answered the page's last request for a rendition."""
    return page.browser.deployment.find_edge_name(page.evaluate_expression(
        r"new URL(performance.getEntriesByType('resource').findLast(({ name }) => /\/\d\/[^/]*$/.test(name)).name).host"))
