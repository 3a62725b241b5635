"""Unchanged spillway processes, each in its own network namespace behind one router.

Run a script that imports this module as root from the root of a checkout. SPILLWAY_BINARY names a built executable,
and KEEP_OUTPUT=1 keeps the logs.
"""
import atexit
import datetime
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from typing import Any, Callable, NoReturn, Optional

NODE_PORT, VIEWER_PORT, INGEST_PORT = 7000, 7443, 8080
IS_CONTROL = "--control" in sys.argv
REPLICA_NAMES = ["origin-1", "origin-2", "origin-3"]
JSONObject = dict[str, Any]


def exit_on_setup_error(*exception: Any) -> None:
    traceback.print_exception(*exception)
    print("SET-UP FAILED", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


def enter_namespaces() -> str:
    """Executes the script again in new network, mount and PID namespaces, and returns its run directory."""
    sys.excepthook = exit_on_setup_error
    if "RUN_DIRECTORY" in os.environ:
        return os.environ["RUN_DIRECTORY"]
    directory = tempfile.mkdtemp(prefix="spillway-core-")
    if path := os.environ.get("SPILLWAY_BINARY"):
        os.symlink(os.path.abspath(path), f"{directory}/spillway")
    else:
        subprocess.run(["go", "build", "-o", f"{directory}/spillway", "./cmd/spillway"], check=True)
    command = ["unshare", "-n", "-m", "-p", "-f", "--kill-child", "--mount-proc", sys.executable, "-B", "-u", *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "RUN_DIRECTORY": directory})


def report_result(is_bug: bool, message: str) -> NoReturn:
    print(("BUG: " if is_bug else "OK: ") + message)
    sys.exit(int(is_bug))


def run_shell(command: str, input_text: Optional[str] = None) -> str:
    result = subprocess.run(command, shell=True, input=input_text, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def wait_until(predicate: Callable[[], Any], timeout: float, interval: float = 0.1) -> bool:
    deadline = time.time() + timeout
    while time.time() < deadline:
        if predicate():
            return True
        time.sleep(interval)
    return False


def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(re.sub(r"\.(\d+)", lambda match: "." + match[1][:6].ljust(6, "0"), text).replace("Z", "+00:00")).timestamp()


def read_json_lines(path: str) -> list[JSONObject]:
    if not os.path.exists(path):
        return []
    with open(path) as json_file:
        return [json.loads(line) for line in json_file if line.startswith("{") and line.endswith("\n")]


VIEWER_CONTEXT = ssl._create_unverified_context()


def fetch_url(url: str, timeout: float = 10, context: ssl.SSLContext = VIEWER_CONTEXT, method: str = "GET", body: Optional[bytes] = None) -> tuple[int, bytes]:
    """Returns the status and body, or status 0 without an answer."""
    scheme, _, host, path = url.split("/", 3)
    connection = http.client.HTTPSConnection(host, context=context, timeout=timeout) if scheme == "https:" else http.client.HTTPConnection(host, timeout=timeout)
    try:
        connection.request(method, "/" + path, body)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error).encode()
    finally:
        connection.close()


class Deployment:
    """replica_regions has the region of each replica. settings holds further YAML sections."""

    def __init__(self, regions: tuple[str, ...] = ("west",), replica_regions: tuple[str, ...] = ("west",) * 3, shield_count: int = 2, edge_count: int = 1, settings: str = "") -> None:
        self.directory = enter_namespaces()
        os.chdir(self.directory)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses: dict[str, str] = {}
        self.node_regions: dict[str, str] = dict(zip(REPLICA_NAMES, replica_regions))
        self.table_count = 0
        atexit.register(self.remove_deployment)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        run_shell("mkdir data namespaces && mount -t tmpfs -o size=4g tmpfs data && mount -t tmpfs tmpfs namespaces && ip link set lo up && "
                  "cd /proc/sys/net/ipv4 && echo 1 > ip_forward && echo 0 > conf/all/rp_filter && echo 0 > conf/default/rp_filter")
        lines = ["origins:"]
        for name, region in zip(REPLICA_NAMES, replica_regions):
            lines.append(f'  - {{name: {name}, address: "{self.add_host(name)}:{NODE_PORT}", region: {region}, data_directory: data/{name}}}')
        lines.append("regions:")
        for region in regions:
            lines.append(f"  - name: {region}")
            for key, role, count in (("shields", "shield", shield_count), ("steering", "steering", 1), ("edges", "edge", edge_count)):
                lines.append(f"    {key}:")
                for number in range(1, count + 1):
                    name = f"{role}-{region[0]}{number}"
                    address, self.node_regions[name] = self.add_host(name), region
                    lines.append(f'      - {{name: {name}, address: "{address}:{NODE_PORT}"' + f', viewer_address: "{address}:{VIEWER_PORT}"' * (role != "shield")
                                 + ", capacity: 1Gbps, max_viewers: 1000" * (role == "edge") + "}")
        with open("spillway.yaml", "w") as config_file:
            config_file.write("\n".join(lines) + "\n" + settings)
        run_shell("./spillway init")
        self.hls_token = run_shell("./spillway token '*' --protocol hls").strip()
        self.admin_context = ssl._create_unverified_context()
        self.admin_context.load_cert_chain("secrets/admin.crt", "secrets/admin.key")

    def list_nodes(self, role: str = "", region: Optional[str] = None) -> list[str]:
        return [name for name in self.node_regions if name.startswith(role) and region in (None, self.node_regions[name])]

    def add_host(self, name: str) -> str:
        """Creates the network namespace of name, unless it exists. The router's device for it has the same name."""
        if name not in self.addresses:
            subnet, path = f"10.9.{len(self.addresses) + 1}", f"{self.directory}/namespaces/{name}"
            self.addresses[name] = f"{subnet}.2"
            run_shell(f"touch {path} && unshare --net={path} true && ip link add {name} type veth peer name eth0 netns {path} && "
                      f"ip address add {subnet}.1/24 dev {name} && ip link set {name} up && nsenter --net={path} sh -c '"
                      f"ip link set lo up && ip address add {subnet}.2/24 dev eth0 && ip link set eth0 up && ip route add default via {subnet}.1 && "
                      "echo 0 > /proc/sys/net/ipv4/tcp_slow_start_after_idle'")
        return self.addresses[name]

    def start_process(self, name: str, arguments: list[str], host: Optional[str] = None, output_path: Optional[str] = None) -> None:
        self.add_host(host or name)
        with open(f"{name}.log", "a") as log_file, open(output_path or f"{name}.log", "a") as output_file:
            command = ["nsenter", f"--net=namespaces/{host or name}", "./spillway", *arguments]
            self.processes[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output_file, stderr=log_file)

    def stop_process(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def start_node(self, name: str) -> None:
        self.start_process(name, [name.split("-")[0], "--name", name])

    def start_nodes(self) -> None:
        for name in self.list_nodes():
            if name not in self.processes:
                self.start_node(name)
        run_shell("./spillway status --wait 40s")

    def start_publisher(self, *arguments: str, name: str = "publisher") -> None:
        self.start_process(name, ["publish", "--events", f"{name}.events", "--spool", f"data/spool-{name}", *arguments])

    def start_viewer(self, name: str, channel: str, *arguments: str) -> None:
        self.start_process(name, ["watch", channel, "--json", *arguments], "viewers", f"{name}.events")

    def list_saves(self, name: str = "publisher") -> list[JSONObject]:
        return [event for event in read_json_lines(f"{name}.events") if event.get("type") == "acknowledged"]

    def fetch_node_path(self, name: str, path: str, timeout: float = 1) -> tuple[int, bytes]:
        return fetch_url(f"https://{self.addresses[name]}:{NODE_PORT}{path}", timeout, self.admin_context)

    def get_details(self, name: str) -> JSONObject:
        status, body = self.fetch_node_path(name, "/v1/status")
        return json.loads(body).get("details") or {} if status == 200 else {}

    def limit_uplink(self, name: str, rate: str) -> None:
        """Limits what the host name sends to rate, with a queue of 50 ms."""
        run_shell(f"nsenter --net=namespaces/{name} tc qdisc replace dev eth0 root tbf rate {rate} burst 64kb latency 50ms")

    def limit_path(self, sender_names: list[str], receiver_names: list[str], rate: str) -> None:
        """Routes all packets from sender_names to receiver_names through one link of rate with a queue of 50 ms."""
        run_shell("ip link add wan0 type veth peer name wan1 address 02:00:00:00:00:01 && ip link set wan0 gso_max_size 8000 up && ip link set wan1 up && "
                  "ip address add 10.8.0.1/32 dev wan1 && echo 1 > /proc/sys/net/ipv4/conf/wan1/accept_local && "
                  f"tc qdisc add dev wan0 root tbf rate {rate} burst 64kb latency 50ms && ip neighbor add 10.8.0.2 lladdr 02:00:00:00:00:01 dev wan0 nud permanent && "
                  "ip route add default via 10.8.0.2 dev wan0 onlink table 100")
        for sender_name in sender_names:
            for receiver_name in receiver_names:
                run_shell(f"ip rule add iif {sender_name} to {self.addresses[receiver_name]} lookup 100")

    def remove_deployment(self) -> None:
        for name in list(self.processes):
            self.stop_process(name)
        subprocess.run(["umount", "-l", f"{self.directory}/namespaces", f"{self.directory}/data"])
        if not os.environ.get("KEEP_OUTPUT"):
            shutil.rmtree(self.directory, ignore_errors=True)
