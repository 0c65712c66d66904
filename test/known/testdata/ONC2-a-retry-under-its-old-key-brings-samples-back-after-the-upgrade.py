"""Samples that fe104f07 saved under an Idempotency-Key come back when that very request is retried after their delete.

The upgrade is finalized before the delete. With CONTROL=1 the samples are first saved after the upgrade.
"""
from ONC_common import *


def case(s):
    new, s.binary = s.binary, OLD
    c = s.cluster(flags=[])
    t, then = c.tenant("acme"), int(time.time()) - 600
    send = lambda: patiently(lambda: remote_write(t, [({"__name__": "m", "who": "u7"}, [((then + i) * 1000, i) for i in range(20)])], key="backfill-part-1"))
    CONTROL or send().status == 204 or skip("saving")
    c.shut_down()
    up_again(new, c.folder, c.url)
    eventually(60, lambda: re.search(r"Cluster version 5$", sh(new, "status", "--cluster", c.folder)[1], re.M)) or skip("not finalized")
    time.sleep(3)
    not CONTROL or send().status == 204 or skip("saving")
    patiently(lambda: remote_write(t, [({"__name__": "m", "who": "u8"}, [(int(time.time() * 1000), 1)])])).status == 204 or skip("a write after finalize")
    must(patiently(lambda: t.delete("metrics", "who = 'u7'", key="d")), "the delete")
    count(t, "metrics", "who = 'u7'") == 0 or skip("the delete left samples")
    told = send()
    back = count(t, "metrics", "who = 'u7'")
    require(back == 0, f"the same request under the same key got {told.status}, and {back} of 20 deleted samples are back")
    return f"the retry got {told.status}, and none is back"


run(case, 150)
