"""What the COR scripts share. The clocks are moved with the hidden flag that the project's own tests use."""
import sys
from S_common import *

CONTROL = os.environ.get("CONTROL") == "1"


def restart_all(cluster, offset, meanwhile=lambda: None):
    """Kills every node, and starts all of them with the machine's clock moved by `offset`."""
    with cluster.lock:
        pids, cluster.running = list(cluster.running.values()), {}
    time.sleep(0.2)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    eventually(30, lambda: all(threads_of(pid) <= 1 and not process_stat(pid) for pid in pids), 0.05)
    time.sleep(0.3)
    meanwhile()
    for name, node in cluster.nodes.items():
        node["command"] = [a for a in node["command"] if not a.startswith("--clock-offset")] + [f"--clock-offset={offset}"]
        cluster.start(name)
    for name in cluster.named("ingest") + cluster.named("query"):
        wait_ready(cluster, name)
