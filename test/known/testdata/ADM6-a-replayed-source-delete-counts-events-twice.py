"""After a backup, a source is forgotten under a key. The backup is restored, which undoes that, and the sender goes on to offset 200.
The DELETE is replayed under its key, without the epoch, in the replay period. The sender then asks where to go on, and does so.
Each offset must count once.

CONTROL=1 leaves the replay out.
"""
from OPS_common import *

folder, path = enter(), "/v1/datasets/d/sources/s"
cluster = Up(folder / "cluster", "--shards", 2, "--query", 1)
tenant = cluster.admin.tenant("acme")


def send(tenant, run, end):
    known = tenant.call("GET", path, insist=20)
    start = known.body["next"] if known.status != 404 else 0
    if start < end:
        must(tenant.call("POST", "/v1/datasets/d/events", [{"run": run, "n": n} for n in range(start, end)],
                         headers={"Shardlog-Source": "s", "Shardlog-Offsets": f"{start}-{end}"}, insist=20))


send(tenant, 1, 100)
must(cluster.cli("backup", "--to", folder / "place"))
must(tenant.call("DELETE", path, key="forget", insist=20))
cluster.stop()
must(cli("restore", "--from", folder / "place", "--dir", folder / "restored"))
tenant = tenant.at(Up(folder / "restored").url)
send(tenant, 1, 200)
replay = None if CONTROL else tenant.call("DELETE", path, key="forget", insist=20)
send(tenant, 1, 200)
rows = must(tenant.query("SELECT count(*), count(DISTINCT n) FROM d", insist=20)).rows
verdict("holds" if rows == [[200, 200]] else "FAILS", f"the replay got {replay}; events and distinct offsets: {rows}")
