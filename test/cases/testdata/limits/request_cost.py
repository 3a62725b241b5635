"""Measures the CPU time of one request of a modelled HLS player, and the memory of one viewer, in every process that serves it.

Run it as root from the root of a checkout, on 5 idle cores: taskset -c 0-4 python3 test/cases/testdata/limits/request_cost.py
Three edges have supervisors and service addresses. All players get their playlists and segments from the first. The other two, the holders, keep
the copies of its checkpoints and serve most steering manifests. Each process's CPU time is divided by the requests to all three edges, so the rows add up.
  --viewers=1500  --cores=2 (of the first edge)  --seconds=15 (of the measurement)
  --kinds=unsteered  plays only these kinds of HLS_KINDS; this one requests no manifests
  --system-calls  counts them with perf, after the measurement
  --profile=DIRECTORY  writes a perf.data file for each process, after the measurement
The last line is JSON. Exit status: 1 if an answer was wrong or a request failed, 0 otherwise, 2 if the set-up failed.
"""
from region_harness import *

IDLE_SECONDS, WARM_UP_SECONDS, JOINS_PER_SECOND, PERF_SECONDS = 5, 8, 100, 8
SERVING_EDGE = "edge-n1"

viewer_count, core_count, duration = get_option("viewers", 1500), get_option("cores", 2), get_option("seconds", 15.0)
profile_directory = get_option("profile", "") and os.path.abspath(get_option("profile", ""))


def start_region() -> Region:
    other_cores = CORES[core_count:core_count + 1]
    region = Region([CORES[:core_count], other_cores, other_cores], has_service_addresses=True, max_viewers=2 * viewer_count)
    region.cores.update({"": other_cores, "audience": CORES[core_count + (len(CORES) > core_count + 2):]})
    lines = [re.sub(r"max_viewers: \d+", "max_viewers: 1", line) if SERVING_EDGE not in line else line for line in open("spillway.yaml")]
    with open("spillway.yaml", "w") as config_file:
        config_file.writelines(lines)
    region.start_broadcast()
    return region


def list_processes(region: Region) -> dict[str, list[int]]:
    holders = [name for name in region.edges if name != SERVING_EDGE]
    return {"edge": [region.find_edge_process(SERVING_EDGE)], "supervisor": [region.processes[SERVING_EDGE].pid],
            "holders": [region.find_edge_process(name) for name in holders], "holder_supervisors": [region.processes[name].pid for name in holders]}


def read_cpu_seconds(process_ids: list[int]) -> float:
    return sum(time.clock_gettime((~process_id << 3) | 2) for process_id in process_ids)  # the CPU-time clock of that process


def read_resident_kib(process_ids: list[int]) -> int:
    """Returns the anonymous and shared memory, without the pages of the executable."""
    return sum(int(value) for process_id in process_ids for value in re.findall(r"^Rss(?:Anon|Shmem):\s+(\d+)", open(f"/proc/{process_id}/status").read(), re.M))


def read_checkpoint_kib(supervisor_id: int) -> int:
    return sum(os.stat(path).st_blocks // 2 for path in glob.glob(f"/proc/{supervisor_id}/fd/*") if "spillway-checkpoints" in os.path.realpath(path) and os.path.exists(path))


def measure_cores(processes: dict[str, list[int]], seconds: float) -> dict[str, float]:
    start_time, before = time.time(), {role: read_cpu_seconds(ids) for role, ids in processes.items()}
    time.sleep(seconds)
    return {role: (read_cpu_seconds(ids) - before[role]) / (time.time() - start_time) for role, ids in processes.items()}


def run_perf(processes: dict[str, list[int]], arguments: str) -> None:
    """Runs perf with arguments, in which ROLE stands for each role, on all roles at once."""
    commands = [subprocess.Popen(["taskset", "-c", str(CORES[-1]), "perf", *(word.replace("ROLE", role) for word in arguments.split()), "-p", ",".join(map(str, ids)), "--", "sleep", str(PERF_SECONDS)],
                                 stdout=subprocess.DEVNULL, stderr=open("perf.log", "a")) for role, ids in processes.items()]
    if any([command.wait() for command in commands]):
        raise RuntimeError(f"perf {arguments} failed: {open('perf.log').read()[-500:]}")


def count_system_calls(processes: dict[str, list[int]]) -> dict[str, dict[str, float]]:
    """Returns the calls per second of each role, by name and as "all"."""
    names = "read write writev recvfrom sendto recvmsg sendmsg pwrite64 setsockopt getsockopt ioctl ppoll epoll_pwait futex nanosleep sched_yield".split()
    run_perf(processes, "stat -x , -o ROLE.calls -e raw_syscalls:sys_enter," + ",".join(f"syscalls:sys_enter_{name}" for name in names))
    return {role: {name or "all": int(count) / PERF_SECONDS for count, name in re.findall(r"^(\d+),.*?sys_enter_?(\w*),", open(f"{role}.calls").read(), re.M)} for role in processes}


region = start_region()
time.sleep(3)
processes = list_processes(region)
idle_cores, idle_kib = measure_cores(processes, IDLE_SECONDS), {role: read_resident_kib(ids) for role, ids in processes.items()}
region.add_viewers("playing", viewer_count, viewer_count / JOINS_PER_SECOND, kinds=get_option("kinds", ",".join(HLS_KINDS)).split(","), rejoins=False, logs_requests=True)
time.sleep(viewer_count / JOINS_PER_SECOND + WARM_UP_SECONDS)
start_time = time.time()
busy_cores = measure_cores({**processes, "audience": [process.pid for name, process in region.processes.items() if name.startswith("audience")]}, duration)
end_time = time.time()
added_kib = {role: read_resident_kib(ids) - idle_kib[role] for role, ids in processes.items()}
checkpoint_kib, connection_count = read_checkpoint_kib(processes["supervisor"][0]), region.read_edge_state(SERVING_EDGE)["open"]
call_rates = count_system_calls(processes) if "--system-calls" in sys.argv else {}
if profile_directory:
    os.makedirs(profile_directory, exist_ok=True)
    run_perf(processes, f"record -q -N -g -e cpu-clock -F 2999 -o {profile_directory}/ROLE.data")
if list_processes(region) != processes:
    raise RuntimeError("an edge restarted during the measurement")
record = region.stop_audience()

events = [event for session in record.sessions.values() for event in session if start_time <= event["time"] < end_time]
requests = [event for event in events if event["kind"] == "request" and event["host"] in region.edges]
served_count = len({event["viewer"] for event in events if event["kind"] == "segment" and event["host"] == SERVING_EDGE})
request_rate, content = len(requests) / (end_time - start_time), record.check_content()
failure_count = sum(event["status"] != 200 for event in requests) + sum(map(has_failed, record.sessions.values()))
late_count = sum(record.measure_longest_wait(session, start_time) > 5 for session in record.sessions.values())
total_us = {role: busy_cores[role] / request_rate * 1e6 for role in processes}
net_us = {role: (busy_cores[role] - idle_cores[role]) / request_rate * 1e6 for role in processes}
viewer_kib = {role: kib / served_count for role, kib in added_kib.items()}
delays = [event["delay"] * 1e3 for event in requests if "steering" not in event["file"]]  # A manifest is held.

print(f"{served_count} viewers, {connection_count} connections to the first edge, {request_rate:.0f} requests/s ({1 - len(delays) / len(requests):.0%} manifests, "
      f"{sum(event['host'] != SERVING_EDGE for event in requests) / len(requests):.0%} on the holders), header after p50 {get_percentile(delays, 0.5):.1f} ms, p99 {get_percentile(delays, 0.99):.1f} ms; "
      f"audience {busy_cores['audience']:.2f} cores, its largest scheduling delay {record.get_max_scheduler_delay(start_time):.2f} s")
print(f"{'process':20}{'cores':>7}{'idle':>7}{'us/request':>12}{'net of idle':>13}{'KiB/viewer':>12}  system calls/request")
for role in processes:
    calls = " ".join(f"{name} {rate / request_rate:.2f}" for name, rate in call_rates.get(role, {}).items() if rate / request_rate >= 0.02)
    print(f"{role:20}{busy_cores[role]:7.3f}{idle_cores[role]:7.3f}{total_us[role]:12.1f}{net_us[role]:13.1f}{viewer_kib[role]:12.1f}  {calls}")
print(f"{'all':34}{sum(total_us.values()):12.1f}{sum(net_us.values()):13.1f}{sum(viewer_kib.values()):12.1f}")
print(f"the file of checkpoints has {checkpoint_kib / served_count:.1f} KiB per viewer; content {content}; {failure_count} failures; {late_count} viewers waited over 5 s")
if failure_count:
    print_errors(record, start_time)
round_values = lambda values: {role: round(value, 1) for role, value in {**values, "all": sum(values.values())}.items()}  # noqa: E731
print(json.dumps({"viewers": served_count, "requests_per_second": round(request_rate), "us_per_request": round_values(total_us), "net_us_per_request": round_values(net_us),
                  "kib_per_viewer": round_values(viewer_kib), "failure_count": failure_count, "late_count": late_count, **content}))
sys.exit(int(failure_count + late_count + content["wrong_bytes"] + content["out_of_order"] > 0))
