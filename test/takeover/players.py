#!/usr/bin/env python3
"""Plays five renditions with two audio languages in eight stock players, while their edge with a service address fails and returns.

It prints each player's longest freeze in seconds and any other defect. It needs root, iproute2, nftables, OpenSSL, curl, ffmpeg, Chromium,
VLC, mpv, GStreamer and `npm ci`. Everything runs in new namespaces, where the players are behind a NAT with a stateful firewall.
"""

import argparse
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import playback

BITRATES = [80, 150, 250, 350, 450]
MACHINES = {f"machine{number}": f"198.18.0.{number}" for number in range(1, 5)}
CORE_ADDRESS = "198.18.0.9"
ISOLATED_VARIABLE = "SPILLWAY_TAKEOVER_IS_ISOLATED"
FAULTS = ["none", "kill", "pause", "dead-link", "stop", "crash", "hang", "terminate", "restart"]
FAULT_SECONDS, OBSERVATION_SECONDS = 14, 30


def run_command(command: str, input_text: str | None = None) -> str:
    return subprocess.run(command.split(), input=input_text, text=True, check=True, stdout=subprocess.PIPE).stdout


def start_process(namespace: str, command: str) -> subprocess.Popen[bytes]:
    with open(f"{namespace}.log", "a") as log_file:
        return subprocess.Popen(["nsenter", f"--net=/run/netns/{namespace}", *command.split()], stdin=subprocess.DEVNULL,
                                stdout=log_file, stderr=log_file, start_new_session=True)


def encode_source(path: Path) -> None:
    """Writes the source unless it exists, and fills playback.frame_indexes. Each picture has its index as a bar code."""
    if not path.exists():
        bit = "mod(floor(N/pow(2,floor(X/16))),2)"
        pictures = f"testsrc2=s=160x96:r=10,noise=alls=30:allf=t,geq=lum='if(lt(Y,16),16+219*{bit},if(gte(Y,80),235-219*{bit},lum(X,Y)))':cb=128:cr=128"
        renditions = " ".join(f"-map 0 -b:v:{index} {bitrate}k" for index, bitrate in enumerate(BITRATES))
        run_command(f"ffmpeg -v error -f lavfi -i {pictures} -f lavfi -i sine=r=48000 -t 100 {renditions} -map 1 -map 1 "
                    f"-pix_fmt yuv420p -c:v libx264 -profile:v baseline -level 1.3 -g 20 -sc_threshold 0 -c:a aac -b:a 32k {path}")
    for rendition in range(len(BITRATES)):
        data = subprocess.check_output(f"ffmpeg -v error -i {path} -map 0:v:{rendition} -f rawvideo -".split())
        for index, offset in enumerate(range(0, len(data), playback.FRAME_LENGTH)):
            playback.frame_indexes[playback.compute_checksum(data[offset:offset + playback.FRAME_LENGTH])] = index


def create_network() -> None:
    os.makedirs("/run/netns", exist_ok=True)
    for directory in "/run/netns", "/dev/shm":
        run_command(f"mount -t tmpfs tmpfs {directory}")
    run_command("ip -batch -", "link set lo up\nnetns add router\nlink add eth0 type veth peer name viewers netns router\n"
                "address add 192.0.2.2/24 dev eth0\nlink set eth0 up\nroute add 198.18.0.0/24 via 192.0.2.1\n")
    run_command("ip -n router -batch -", "address add 192.0.2.1/24 dev viewers\nlink set viewers up\n"
                "link add bridge0 up address 02:00:00:00:00:01 type bridge\naddress add 198.18.0.99/24 dev bridge0\n")
    run_command("ip netns exec router sysctl -qe net.ipv4.ip_forward=1 net.bridge.bridge-nf-call-iptables=0")
    run_command("ip netns exec router nft -f -", """table ip home {
        chain translate { type nat hook postrouting priority 100; ip saddr 192.0.2.2 masquerade; }
        chain check { type filter hook prerouting priority 0; ip protocol tcp ct state invalid drop; }
    }""")
    for name, address in (MACHINES | {"core": CORE_ADDRESS}).items():
        run_command(f"ip netns add {name}")
        run_command(f"ip -n router link add {name} up master bridge0 type veth peer name eth0 netns {name}")
        run_command(f"ip -n {name} -batch -", f"address add {address}/24 dev eth0\nlink set lo up\nlink set eth0 up\n")


def start_deployment(executable: Path) -> dict[str, subprocess.Popen[bytes]]:
    """Returns the supervisor of each namespace. The capacity of edge-1 attracts every join."""
    run_command(f"{executable} init --hosts {','.join(MACHINES.values())} --service-addresses 198.18.0.101-198.18.0.120 --edge-capacity 100Mbps")
    config_path = Path("spillway.yaml")
    text = re.sub(r"198\.18\.0\.(\d):(7[12]0)1", rf"{CORE_ADDRESS}:\2\1", config_path.read_text())
    config_path.write_text(text.replace("capacity: 100Mbps", "capacity: 200Gbps", 1).replace("workers: 0", "workers: 1"))
    os.chmod("secrets/ca.crt", 0o644)
    run_command("mount --bind secrets/ca.crt /etc/ssl/certs/ca-certificates.crt")
    supervisors = {name: start_process(name, f"{executable} cluster") for name in [*MACHINES, "core"]}
    run_command(f"{executable} status --wait 60s")
    return supervisors


def start_encoder(executable: Path, source_path: Path, container: str) -> None:
    start_process("core", f"{executable} publish --listen 127.0.0.1:8080")
    time.sleep(2)
    url = f"http://127.0.0.1:8080/token/{Path('spool/ingest.token').read_text().strip()}/ingest/final"
    streams = [f"v:{index},agroup:a" for index in range(len(BITRATES))] + ["a:0,agroup:a,language:en,default:yes", "a:1,agroup:a,language:es"]
    options = f"-hls_segment_type {container} -master_pl_name master.m3u8 -method PUT -hls_segment_filename {url}/%v/%d.{'m4s' if container == 'fmp4' else 'ts'}"
    subprocess.Popen([*f"nsenter --net=/run/netns/core ffmpeg -nostdin -v error -re -i {source_path} -map 0 -c copy -f hls -hls_time 2 {options}".split(),
                      "-var_stream_map", " ".join(streams), f"{url}/%v/index.m3u8"])
    time.sleep(11)


def count_transfers() -> int:
    """Returns the number of connections of edge-1 with unacknowledged bytes."""
    rows = run_command("ip netns exec machine1 ss -Htn state established src 198.18.0.101").splitlines()
    return sum(int(row.split()[1]) > 0 for row in rows)


def hold_transfers() -> None:
    """Lets each connection receive only the first part of a segment, for one segment duration and 1 s after the return."""
    run_command("ip netns exec router nft -f -", """table ip throttle {
        set ports { type inet_service; flags dynamic; }
        chain hold { type filter hook forward priority 0; ip saddr 198.18.0.101 add @ports { tcp dport limit rate over 5 kbytes/second burst 40 kbytes } drop; }
    }""")
    time.sleep(1.7)
    # A fault between a connection's acceptance and its first response is another case: takeover-resets-unanswered-handshake.
    run_command("ip netns exec router nft -f -",
                "table ip openings { chain hold { type filter hook forward priority 0; ip daddr 198.18.0.101 tcp flags syn drop; }; }")
    time.sleep(0.3)
    threading.Timer(0.15, run_command, ["ip netns exec router nft delete table ip openings"]).start()
    threading.Timer(1, run_command, ["ip netns exec router nft delete table ip throttle"]).start()


def hold_writes(supervisor: subprocess.Popen[bytes]) -> None:
    """Keeps the rest of each segment in the edge's process, whose writes are short at a low capacity. It ends 0.3 s after the return."""
    config_path = Path("spillway.yaml")
    config_path.write_text(config_path.read_text().replace("capacity: 200Gbps", "capacity: 20Mbps"))
    supervisor.send_signal(signal.SIGHUP)
    time.sleep(6)
    run_command("ip netns exec router nft -f -", """table ip throttle {
        set ports { type inet_service; flags dynamic; }
        chain hold { type filter hook forward priority 0; ip saddr 198.18.0.101 add @ports { tcp dport quota over 20 kbytes } drop; }
    }""")
    time.sleep(2)
    threading.Timer(0.3, run_command, ["ip netns exec router nft delete table ip throttle"]).start()


def inject_fault(fault: str, executable: Path, supervisor: subprocess.Popen[bytes]) -> None:
    """Returns at the end of the fault. The last four of FAULTS strike only the edge's process."""
    child_ids = [int(text) for text in run_command(f"pgrep -P {supervisor.pid}").split()]
    edge_id = int(run_command(f"pgrep -P {supervisor.pid} -f edge-1"))
    if fault in ("crash", "hang", "terminate"):
        os.kill(edge_id, {"crash": signal.SIGKILL, "hang": signal.SIGSTOP, "terminate": signal.SIGTERM}[fault])
    elif fault == "restart":
        run_command(f"{executable} restart edge-1 --pause 0s")
    elif fault in ("kill", "stop"):
        supervisor.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
        time.sleep(FAULT_SECONDS)
        supervisor.wait()
        start_process("machine1", f"{executable} cluster")
    elif fault == "pause":
        for signal_number, duration in (signal.SIGSTOP, FAULT_SECONDS), (signal.SIGCONT, 0):
            for process_id in [*child_ids, supervisor.pid]:
                os.kill(process_id, signal_number)
            time.sleep(duration)
    elif fault == "dead-link":
        run_command("ip -n router link set machine1 down")
        time.sleep(FAULT_SECONDS)
        run_command("ip -n router link set machine1 up")


def run_trial(arguments: argparse.Namespace) -> None:
    executable, module_directory, output_directory = (path.resolve() for path in (arguments.executable, arguments.modules, arguments.output_directory))
    name = f"{arguments.fault}-{'dash' if arguments.dash else arguments.container}-{arguments.phase}"
    shutil.rmtree(output_directory / name, ignore_errors=True)
    os.makedirs(output_directory / name)
    os.chdir(output_directory / name)
    encode_source(output_directory / "source.mp4")
    create_network()
    run_command("gst-inspect-1.0 playbin3")  # The first start builds the registry.
    supervisors = start_deployment(executable)
    start_encoder(executable, output_directory / "source.mp4", "fmp4" if arguments.dash else arguments.container)
    time.sleep(8 if arguments.dash else 0)  # VLC starts 14 s behind, and stutters on a younger stream.
    playbacks = {}
    protocol, file_name, players = ("dash", "index.mpd", playback.DASH_PLAYERS) if arguments.dash else ("hls", "index.m3u8", playback.HLS_PLAYERS)
    for player in ["kodi"] if arguments.kodi else players:
        token = run_command(f"{executable} token final --protocol hls --subject {player}").strip()
        playbacks[player] = playback.Playback(player, f"https://198.18.0.106:8301/{protocol}/{token}/final/{file_name}")
    join_time = time.time()
    if arguments.phase == "join":
        threading.Thread(target=inject_fault, args=(arguments.fault, executable, supervisors["machine1"]), daemon=True).start()
        time.sleep(0.2)
    if arguments.kodi:
        playbacks["kodi"].start_kodi()
    else:
        playback.start_browser(playbacks, module_directory, "secrets/viewer.key")
        for player in playbacks.keys() & playback.PLAYER_COMMANDS:
            playbacks[player].start_process()
    if arguments.phase == "join":
        time.sleep(FAULT_SECONDS - 1)
        print(name, *(f"{player}={result.frames[0].time - join_time:.1f}" if result.frames else f"{player}=not-playing" for player, result in playbacks.items()))
        return
    time.sleep(random.uniform(18, 20))
    if arguments.phase == "transfer":
        hold_transfers()
    elif arguments.phase == "write":
        hold_writes(supervisors["machine1"])
    while arguments.phase == "idle" and count_transfers() > 0:
        time.sleep(random.uniform(0.1, 1))
    fault_time = time.time()
    inject_fault(arguments.fault, executable, supervisors["machine1"])
    time.sleep(fault_time + OBSERVATION_SECONDS + 1 - time.time())
    for result in playbacks.values():
        Path(f"{result.player}.log").write_text("\n".join(sorted([*result.messages, f"{fault_time:.3f} fault"])) + "\n")
    metrics = subprocess.run("curl -s --cacert secrets/ca.crt --cert secrets/monitor.crt --key secrets/monitor.key --connect-to ::198.18.0.1:7401 "
                             "https://node.spillway.internal/metrics".split(), text=True, stdout=subprocess.PIPE).stdout
    continuations = ",".join(map(":".join, re.findall(r'https_continuations_total{result="(\w+)"} (\d+)', metrics)))
    print(name, continuations, *(f"{result.player}={result.describe_outcome(fault_time, fault_time + OBSERVATION_SECONDS)}" for result in playbacks.values()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="keeps the encoded source, and the logs of each trial")
    parser.add_argument("--executable", type=Path, default="spillway")
    parser.add_argument("--modules", type=Path, default="node_modules")
    parser.add_argument("--fault", choices=FAULTS, default="kill", help="crash, hang, terminate and restart strike the edge's process, and the others its machine")
    parser.add_argument("--container", choices=["mpegts", "fmp4"], default="mpegts")
    parser.add_argument("--phase", choices=["idle", "transfer", "write", "join"], default="idle",
                        help="transfer strikes every player in mid-segment, which adds up to 3 s to its freeze, and write does so before the kernel has the segment; "
                             "join strikes their steering node too, and prints start times")
    parser.add_argument("--dash", action="store_true", help="play the MPD of an fMP4 channel in dash.js, Shaka Player, ffmpeg and VLC")
    parser.add_argument("--kodi", action="store_true", help="play in Kodi alone, which needs Xvfb, Mesa and PulseAudio")
    arguments = parser.parse_args()
    if ISOLATED_VARIABLE not in os.environ:
        # Every process ends with the first of the new PID namespace.
        os.execvpe("unshare", [*"unshare --net --mount --pid --fork --kill-child --mount-proc".split(), sys.executable, "-B", *sys.argv],
                   {"PATH": os.environ["PATH"], "HOME": "/dev/shm", ISOLATED_VARIABLE: "1"})
    run_trial(arguments)


if __name__ == "__main__":
    main()
