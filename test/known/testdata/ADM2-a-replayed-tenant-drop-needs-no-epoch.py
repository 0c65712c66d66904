"""A backup, then a tenant's drop under a key. The backup is restored, which undoes the drop, and the tenant saves 100 more events.
The drop is replayed under its key, without the epoch, in the replay period. It must get 409 `epoch_required`, and take nothing.

CONTROL=1 drops the dataset, and replays that, in place of the tenant.
"""
from OPS_common import *

folder = enter()
cluster = Up(folder / "cluster", "--shards", 2, "--query", 1, "--hurry")
tenant = cluster.admin.tenant("acme")


def drop(at):
    if CONTROL:
        return tenant.at(at.url).call("DELETE", "/v1/datasets/d", key="the-drop", insist=20)
    return at.admin.call("DELETE", "/v1/tenants/acme", key="the-drop", insist=20)


must(tenant.write("d", [{"n": 1}] * 100))
must(cluster.cli("backup", "--to", folder / "place"))
must(drop(cluster))
cluster.stop()
must(cli("restore", "--from", folder / "place", "--dir", folder / "restored"))
restored = Up(folder / "restored", "--hurry")
must(tenant.at(restored.url).write("d", [{"n": 2}] * 100))
if "The epoch is" not in restored.cli("recover").text:
    verdict("UNSURE", "there is no replay period")
replay = drop(restored)
answer = tenant.at(restored.url).query("SELECT count(*) FROM d", insist=20)
time.sleep(5)
say("a new backup says:", restored.cli("backup", "--to", folder / "second"))
verdict("holds" if answer.rows == [[200]] else "FAILS", f"the replay got {replay}; of 200 events: {answer.rows or answer}")
