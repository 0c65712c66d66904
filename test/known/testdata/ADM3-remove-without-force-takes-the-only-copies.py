"""Four blob nodes. Batches are saved while blob-3 and blob-4 are down, and so lie on blob-1 and blob-2. Then blob-1 is switched off,
its disk intact, and blob-2 gets a new disk. blob-1 has the only copies, so `node remove blob-1` without --force must be refused.
If it is not, its disk is wiped, as docs/operations.md says. If it is, blob-1 is started again.

CONTROL=1 leaves blob-2 its disk.
"""
from OPS_common import *

folder = enter()
cluster = Up(folder / "cluster", "--shards", 2, "--query", 1, "--blob", 4, "--no-restart")
tenant, nodes = cluster.admin.tenant("acme"), cluster.nodes


def kill(*names):
    for name in names:
        os.kill(nodes[name]["pid"], signal.SIGKILL)
    time.sleep(0.5)


def start(*names):
    for name in names:
        nodes[name]["pid"] = spawn(folder / "again.out", *nodes[name]["command"]).pid


kill("blob-3", "blob-4")
for n in range(8):
    must(tenant.write(f"d{n}", [{"n": n}] * 100))
kill("blob-1", "blob-2")
if not CONTROL:
    shutil.rmtree(nodes["blob-2"]["dir"])
start("blob-2", "blob-3", "blob-4")
time.sleep(15)
say(cluster.cli("status").text)
removal = cluster.cli("node", "remove", "blob-1")
shutil.rmtree(nodes["blob-1"]["dir"]) if removal.ok else start("blob-1")
kill("query-1")
start("query-1")
time.sleep(10)
answers = at_once(lambda n: tenant.query(f"SELECT sum(n), count(*) FROM d{n}", insist=20), range(8))
lost = [a for n, a in enumerate(answers) if a.rows != [[100 * n, 100]]]
verdict("FAILS" if lost else "holds", f"node remove without --force: {removal}; {len(lost)} of 8 datasets are unreadable {lost[0] if lost else ''}")
