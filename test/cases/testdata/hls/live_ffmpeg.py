"""A real-time ffmpeg that pushes MPEG-TS with two renditions and two separate languages."""
from hls_harness import Deployment

ENCODER_COMMAND = (
    "ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=size=128x72:rate=10 -re -f lavfi -i sine=sample_rate=48000 -map 0:v -map 0:v -map 1:a -map 1:a "
    "-b:v:0 40k -b:v:1 100k -c:v libx264 -pix_fmt yuv420p -threads 1 -preset ultrafast -tune zerolatency -force_key_frames expr:gte(t,n_forced*2) -sc_threshold 0 "
    "-c:a aac -aac_coder fast -b:a 24k -f hls -hls_time 2 -master_pl_name master.m3u8 -master_pl_publish_rate 1 -method PUT -ignore_io_errors 1 -timeout 2")
STREAM_MAP = "v:0,agroup:a v:1,agroup:a a:0,agroup:a,language:es a:1,agroup:a,language:en,default:yes"


def start_ffmpeg(deployment: Deployment) -> None:
    url = deployment.ingest_url + "final"
    deployment.start_process("encoder", [*ENCODER_COMMAND.split(), "-var_stream_map", STREAM_MAP, "-hls_segment_filename", f"{url}/%v/%d.ts", f"{url}/%v/index.m3u8"])
