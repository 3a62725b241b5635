#!/usr/bin/env python3
"""The publisher crashes during the first segment of a restarted ffmpeg, which cuts off the upload of its initialization section.

Expected: with -hls_fmp4_init_resend 1, the changed encoding is carried, and no segment is undecodable. --control omits the crash.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *


def start_encoder(publisher, preset):
    url = publisher.get_url("final")
    return start_ffmpeg("-re", "-f", "lavfi", "-i", "testsrc2=size=320x180:rate=25", "-f", "lavfi", "-i", f"anoisesrc=sample_rate=48000:seed={int(time.time())}", "-map", "0:v", "-map", "1:a",
                        "-c:v", "libx264", "-preset", preset, "-tune", "zerolatency", "-b:v", "300k", "-pix_fmt", "yuv420p", "-g", 50, "-sc_threshold", 0, "-c:a", "aac", "-b:a", "32k",
                        "-f", "hls", "-hls_time", 2, "-method", "PUT", "-ignore_io_errors", 1, "-hls_segment_type", "fmp4", "-hls_fmp4_init_resend", 1, "-master_pl_name", "master.m3u8", "-master_pl_publish_rate", 1,
                        "-var_stream_map", os.environ.get("STREAMS", "v:0,a:0"), "-hls_segment_filename", url + "/%v/%d.m4s", url + "/%v/index.m3u8")


def check_case():
    publisher = Publisher()
    encoder = start_encoder(publisher, "superfast")
    time.sleep(9)
    encoder.send_signal(int(os.environ.get("SIGNAL", 9)))
    encoder.wait()
    encoder = start_encoder(publisher, "veryfast")
    time.sleep(float(os.environ.get("CRASH_TIME", 1)))
    if not IS_CONTROL:
        publisher.stop_process(signal.SIGKILL)
        time.sleep(float(os.environ.get("DOWNTIME", 0)))
        publisher.start_process()
    time.sleep(16)
    segments = download_replay("final")
    print(format_timeline(segments), publisher.get_status("final"), encoder.poll(), read_file("ffmpeg.log").decode()[-1500:], read_file("spool.log").decode()[-1500:])
    broken = [s.uri for s in segments if not s.is_gap and s.duration > 1 and len(list_frame_digests(s.init_section + s.body)) < 25]
    return [f"undecodable {broken}"] * bool(broken) + [f"only {len(segments)} segments"] * (len(segments) < 10)


run_case(check_case)
