#!/usr/bin/env python3
"""Another file takes every free byte of two replicas' disks. Expiry would free more than origin.min_free_space, so publishing must continue
after it (docs/reference/origin.md, "Operating"). --control leaves 5 MiB free."""
from origin_cluster import *

cluster = Cluster("origin:\n  retention: 45s\n  min_free_space: 20MiB\n")
for name in REPLICA_NAMES:
    cluster.mount_disk(name, "-t", "tmpfs", "-o", "size=200m", "tmpfs")
cluster.start_nodes()
cluster.start_publisher("publisher", "--channel", "a,b,c", "--renditions", "400kbps,2Mbps,5Mbps")
assert wait_until(lambda: shutil.disk_usage("disks/origin-1").used > 30 << 20, 30), "less than 30 MiB was saved in 30 s"
cluster.processes["publisher"].send_signal(signal.SIGSTOP)
time.sleep(1)
for name in REPLICA_NAMES[:2]:
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage('disks/' + name).used + (5 << 20)}", f"{cluster.directory}/disks/{name}"], check=True)
    for _ in range(0 if IS_CONTROL else 3):
        subprocess.run(f"cat /dev/zero >> disks/{name}/other", shell=True, stderr=subprocess.DEVNULL)
fault_time = time.time()
cluster.processes["publisher"].send_signal(signal.SIGCONT)
has_resumed = wait_until(lambda: parse_time(cluster.list_saves("publisher")[-1]["time"]) > fault_time + 4, 70, 0.5)
report_result(not has_resumed, f"publishing has {'' if has_resumed else 'not '}resumed after {time.time() - fault_time:.0f} s; origin-1 says {get_readiness('origin-1')}")
