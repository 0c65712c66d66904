"""New documents get 409 and are not saved, because their earlier copies expired soon after a delete that never matched them.

An inventory (documents with ids and no times) is sent again after its key window, which the manual says saves it anew. Its first copy has
expired by then. 20 s before that expiry, one other event was deleted. In a second dataset a keyed backfill is run again, after a
retention that was too short has been put right. CONTROL=1 leaves the delete out.
"""
from ONC_common import *


def case(s):
    c = s.cluster(flags=["--key-window", "40s", *os.environ.get("FLAGS", "").split()])
    t = c.tenant("acme")
    must(t.configure("hosts", retention="1h"), "the retention")
    send = lambda: patiently(lambda: bulk(t, bulk_body("hosts", [(f"h{i}", {"host": f"h{i}", "state": "up"}) for i in range(50)])))
    statuses(send()) == {201: 50} or skip("saving")
    then = int(time.time()) - 600
    backfill = lambda: must(patiently(lambda: t.write("orders", [{"time": then + i, "state": "up"} for i in range(50)], key="day-1")), "the backfill").body
    backfill()
    began = time.time()
    outlast_keys(t, 200)
    time.sleep(10)
    for d in ("hosts", "orders"):
        must(t.write(d, [{"host": "other"}]), "another event")
        CONTROL or must(t.delete(d, "host = 'other'"), "the delete")
    time.sleep(20)
    deleted = time.time()
    count(t, "hosts", "state = 'up'") == 50 or skip("the delete took the inventory")
    must(t.configure("hosts", retention="30s"), "the retention")  # only to time the expiry
    must(t.configure("orders", retention="30s"), "the retention")
    eventually(30, lambda: count(t, "hosts", "state = 'up'") + count(t, "orders", "state = 'up'") == 0) or skip("no expiry")
    must(t.configure("orders", retention="forever"), "the retention")
    time.sleep(2)
    receipt, orders = backfill(), count(t, "orders", "state = 'up'")
    told = send()
    there = count(t, "hosts", "state = 'up'")
    said = f"{time.time() - began:.0f} s after the first copy and {time.time() - deleted:.0f} s after the delete, the inventory got {statuses(told)}, and {there} of 50 are there"
    said += f"; the keyed backfill got {receipt}, and {orders} of 50 are there"
    require(there == orders == 50, said)
    return said


run(case, 280)
