#!/usr/bin/env python3
"""An HLS replay must get the bytes of a rendition that was saved late.

One file of the upper rendition arrives about 8.5 s late. Just before, one viewer replays the lower rendition of that entry.
One second after the late save, a second viewer joins, and fetches the segment if its replay playlist lists it as media.
Exit status: 1 if it gets other bytes than the origin's, 0 otherwise, 2 if the set-up failed. With --control, the file is 2 s late.
"""
from late_rendition import *

test = LateRenditionTest(r"/1/10\.ts$", "--control" in sys.argv)
fetch_url(f"{test.deployment.join_hls('final', 'replay=1h', 'first')}0/{test.sequence}.ts")
rendition = test.save_held_files()
time.sleep(1)
ticket_url = test.deployment.join_hls("final", "replay=1h", "second")
playlist = fetch_url(f"{ticket_url}1/replay.m3u8?replay=1h")[1].decode()
tags, uri = re.search(rf"((?:^#.*\n)+)^({test.sequence}\b.*)$", playlist, re.MULTILINE).groups()
is_listed = "#EXT-X-GAP" not in tags and "#EXT-X-SPILLWAY-FILLER" not in tags
status, body = fetch_url(f"{ticket_url}1/{uri}")
is_broken = is_listed and status == 200 and hashlib.sha256(body).hexdigest() != rendition["digest"]
print(f"{'BUG' if is_broken else 'OK'}: 1/{test.sequence}.ts was saved with {rendition['length']} bytes, the replay playlist lists it as {'media' if is_listed else 'filler or a gap'}, "
      f"and its request got status {status} with {len(body)} bytes")
sys.exit(int(is_broken))
