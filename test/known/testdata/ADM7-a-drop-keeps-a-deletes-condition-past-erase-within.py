"""Default timers. A dataset with `erase_within` 10m gets a delete, and is dropped a moment later (TRIGGER=tenant drops its tenant).
The delete's condition must have left every disk 10 minutes after the delete. It takes 11 minutes.

CONTROL=1 leaves the drop out.
"""
from OPS_common import *

folder, who = enter(720), f"{uuid.uuid4().hex}@example.org"
cluster = Up(folder / "cluster", "--shards", 1, "--query", 1)
tenant = cluster.admin.tenant("acme")


def files():
    found = []
    for path in cluster.folder.rglob("*"):
        with contextlib.suppress(OSError):
            found += [str(path.relative_to(cluster.folder))] * (who.encode() in path.read_bytes())
    return sorted(found)


must(tenant.configure("visits", erase_within="10m"))
must(tenant.write("visits", [{"who": "bob"}] * 50 + [{"who": who}] * 50))
must(tenant.delete("visits", f"who = '{who}'"))
began = time.time()
if not files():
    verdict("UNSURE", "the search does not find the condition")
if not CONTROL and os.environ.get("TRIGGER") == "tenant":
    must(cluster.admin.call("DELETE", "/v1/tenants/acme", key="drop", insist=20))
elif not CONTROL:
    must(tenant.call("DELETE", "/v1/datasets/visits", key="drop", insist=20))
if eventually(630, lambda: not files(), 5):
    verdict("holds", f"the condition left the disks after {time.time() - began:.0f} s")
verdict("FAILS", f"{time.time() - began:.0f} s after the delete, with status exiting {cluster.cli('status').code}, its condition is in {files()}")
