"""With --service-addresses, a script's deployment gives each edge a service address, a supervisor and a network namespace."""
import re
import subprocess
import sys
from pathlib import Path

ROUTER_ADDRESS = "198.18.0.99"


def run_ip_commands(prefix: list[str], *commands: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def support_service_addresses(base: type) -> type:
    """Decorates the class Deployment of a harness."""

    class Deployment(base):
        def run_command(self, *arguments: str) -> str:
            if arguments == ("init",):
                self.create_machines()
            return super().run_command(*arguments)

        def create_machines(self) -> None:
            run_ip_commands([], "link add bridge0 up address 02:00:00:00:00:01 type bridge", f"address add {ROUTER_ADDRESS}/24 dev bridge0")
            text, self.command_prefixes, self.namespace_processes = Path("spillway.yaml").read_text(), {}, []
            for number, (name, viewer_address) in enumerate(self.edge_addresses.items(), 1):
                # The process prints a line once it has its namespace, and ends with this script.
                process = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                process.stdout.readline()
                self.namespace_processes.append(process)
                self.command_prefixes[name] = ["nsenter", f"--net=/proc/{process.pid}/ns/net"]
                host, service_host = f"198.18.0.{number}", f"198.18.0.{100 + number}"
                run_ip_commands([], f"link add {name} up master bridge0 type veth peer name eth0 netns {process.pid}")
                run_ip_commands(self.command_prefixes[name], f"address add {host}/24 dev eth0", "link set lo up", "link set eth0 up")
                self.edge_addresses[name] = f"{service_host}:{viewer_address.split(':')[1]}"
                text = re.sub(rf'127\.0\.0\.1(:\d+", viewer_address: )"{viewer_address}"',
                              rf'{host}\1"{self.edge_addresses[name]}", service_addresses: [{service_host}]', text)
            Path("spillway.yaml").write_text(text.replace(' address: "127.0.0.1', f' address: "{ROUTER_ADDRESS}'))

        def start_node(self, name: str) -> None:
            self.start_process(name, [*self.command_prefixes.get(name, []), "./spillway", "cluster", name])

        def find_edge_name(self, url: str) -> str | None:
            """Returns the edge that has the connections to the address in url."""
            owner = super().find_edge_name(url)
            if owner is None or owner in self.processes:
                return owner
            command = ["ss", "-Htn", "state", "established", "src", self.edge_addresses[owner], "dst", ROUTER_ADDRESS]
            return next((name for name, prefix in self.command_prefixes.items() if subprocess.check_output(prefix + command)), None)

    return Deployment if "--service-addresses" in sys.argv else base
