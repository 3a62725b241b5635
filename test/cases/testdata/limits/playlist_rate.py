"""Measures how many playlist requests an edge answers per second, and compares that with nginx on the same cores.

Run it as root from the root of a checkout, on 12 idle cores: taskset -c 0-11 python3 test/cases/testdata/limits/playlist_rate.py
Up to 2,400 admitted sessions reload their media playlists without a pause for 2.5 s. Their limits allow 50,000 requests a second.
nginx returns a fixed playlist, so it shows the cost of the kernel and TLS.
  --cores=1 (of each server)  --supervised  runs the edge under `spillway cluster`, which adds its checkpoints
The last line is JSON. Exit status: 1 if a request failed, 0 otherwise, 2 if the set-up failed.
"""
from region_harness import *

SESSION_COUNT, BURST_SECONDS, JOIN_PORT = 2400, 2.5, 8443

deployment = Deployment({"north": 1}, shield_count=1, capacity="25Gbps", max_viewers=4500)
core_count, edge_address = get_option("cores", 1), deployment.addresses["edge-n1"]
deployment.cores = {"": CORES[-2:], "pollers": CORES[core_count:-2] or CORES[-2:], "edge": CORES[:core_count]}


def read_busy_seconds() -> float:
    """Returns the time that the servers' cores have not been idle."""
    rows = {line.split()[0]: list(map(int, line.split()[1:9])) for line in open("/proc/stat") if line.startswith("cpu")}
    return sum(sum(rows[f"cpu{core}"]) - sum(rows[f"cpu{core}"][3:5]) for core in CORES[:core_count]) / os.sysconf("SC_CLK_TCK")


def measure_rate(name: str, join_url: str) -> dict[str, float]:
    time.sleep(4)
    deployment.start_process("pollers", ["./pollers", join_url, str(SESSION_COUNT), str(BURST_SECONDS)], f"{name}.out")
    wait_until(lambda: "started" in open(f"{name}.out").read() or deployment.processes["pollers"].poll() is not None, 90)
    start_time, start_seconds = time.time(), read_busy_seconds()
    time.sleep(BURST_SECONDS - 0.5)
    busy_cores = (read_busy_seconds() - start_seconds) / (time.time() - start_time)
    if deployment.processes.pop("pollers").wait():
        raise RuntimeError(open("pollers.log").read()[-500:])
    result, = read_json_lines(f"{name}.out")
    print(f"{name}: {result['rate']:.0f} answers/s to {result['session_count']} sessions, p99 {result['p99_ms']} ms, {result['failure_count']} failures, {busy_cores:.2f} cores busy")
    return {**result, "busy_cores": round(busy_cores, 2)}


def start_nginx() -> None:
    playlist = "#EXTM3U\\n" + "#EXTINF:2.000,\\n0123456789.ts\\n" * 20
    with open("nginx.conf", "w") as file:
        file.write(f"daemon off; user root; worker_processes {core_count}; pid nginx.pid; events {{ worker_connections 8192; }} http {{ access_log off; keepalive_requests 100000000; "
                   "client_body_temp_path data; proxy_temp_path data; fastcgi_temp_path data; uwsgi_temp_path data; scgi_temp_path data; "
                   f"server {{ listen {VIEWER_PORT} ssl reuseport; listen {JOIN_PORT} ssl; ssl_certificate secrets/viewer.crt; ssl_certificate_key secrets/viewer.key; ssl_protocols TLSv1.3; "
                   f"location = /index.m3u8 {{ return 200 'https://{edge_address}:{VIEWER_PORT}/live.m3u8'; }} location / {{ return 200 '{playlist}'; }} }} }}")
    deployment.start_process("edge-n1", ["nginx", "-p", deployment.directory, "-c", "nginx.conf", "-e", "nginx.log"])


run_shell(f"go build -o pollers {SCRIPT_DIRECTORY}/pollers.go")
if "--supervised" in sys.argv:
    start_node = deployment.start_node
    deployment.start_node = lambda name: deployment.start_process(name, ["./spillway", "cluster", name]) if name == "edge-n1" else start_node(name)
deployment.start_broadcast(renditions="1Mbps")
edge_result = measure_rate("edge", f"https://{deployment.addresses['steering-n1']}:{VIEWER_PORT}/hls/TOKEN/final/index.m3u8")
deployment.signal_processes(["edge-n1"], signal.SIGKILL)
time.sleep(1)  # The kernel ends a supervisor's edge after the supervisor.
start_nginx()
nginx_result = measure_rate("nginx", f"https://{edge_address}:{JOIN_PORT}/index.m3u8")
print(json.dumps({"cores": core_count, "edge": edge_result, "nginx": nginx_result, "ratio": round(edge_result["rate"] / nginx_result["rate"], 3)}))
sys.exit(int(edge_result["failure_count"] + nginx_result["failure_count"] > 0))
