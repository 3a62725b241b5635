#!/usr/bin/env python3
"""A browser over WebTransport and the gateway are stopped for 34 s, in which the encoder sends 119 kB of tags. Both must deliver every tag, once and in order."""
import urllib.request

from browser_harness import *


def list_process_tree(process_id: int) -> list[int]:
    children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(process_id)], capture_output=True, text=True).stdout.split()
    return [process_id] + [descendant for child in children for descendant in list_process_tree(int(child))]


def read_url(url: str) -> tuple[str, str]:
    with urllib.request.urlopen(url, timeout=10) as response:
        return response.url, response.read().decode()


def list_gateway_indexes() -> list[int]:
    for tags, name in re.findall(r"((?:^#.*\n)+)([^#\n]+)", read_url(playlist_url)[1], re.MULTILINE):
        gateway_segments[name] = re.findall(r"#EXT-X-CUE-OUT-CONT:(\d+)", tags)
    return [int(index) for indexes in gateway_segments.values() for index in indexes]


def list_browser_indexes() -> list[int]:
    return page.evaluate_expression("events.filter(({ type }) => type === 'cue').map(({ detail }) => parseInt(detail.tag.split(':')[1]))")


def wait_for_index(index: int) -> None:
    wait_until(lambda: min(max(indexes, default=0) for indexes in (list_gateway_indexes(), list_browser_indexes())) >= index, 30)


deployment = Deployment(edge_counts=(1,))
encode_media("media", 100, bitrates=("1000k",))
page = Page(Browser(deployment))
encoder = Encoder(deployment, "media")
encoder.get_tags = lambda index: f"#EXT-X-CUE-OUT-CONT:{index},{'0' * 7000}\n"
encoder.start_push(history_count=4)
deployment.wait_for_sequence(5)
page.start_player(transport="webtransport")
deployment.start_process("gateway", ["./spillway", "gateway", "final"])
url, text = read_url(wait_until(lambda: next((line.strip() for line in open("gateway.log") if line.startswith("http://")), ""), 10, "the gateway prints its URL"))
playlist_url, gateway_segments = urllib.parse.urljoin(url, text.split()[-1]) if "#EXT-X-STREAM-INF" in text else url, {}
wait_for_index(7)
viewers = [process for name, process in deployment.processes.items() if name.startswith(("gateway", "chromium"))]
process_ids = [process_id for process in viewers for process_id in list_process_tree(process.pid)]
for signal_number, seconds in ((signal.SIGSTOP, 34), (signal.SIGCONT, 0)):
    for process_id in process_ids:
        os.kill(process_id, signal_number)
    time.sleep(seconds)
last_index = encoder.next_index + 2
wait_for_index(last_index)
results = {"gateway": list_gateway_indexes(), "browser": list_browser_indexes()}
has_bug = any(last_index not in indexes or indexes != list(range(indexes[0], indexes[-1] + 1)) for indexes in results.values())
report_result(has_bug, f"after a stop of {len(viewers)} viewers, the tags are {results}, and the browser's transport is {page.get_sample().get('transport')}")
