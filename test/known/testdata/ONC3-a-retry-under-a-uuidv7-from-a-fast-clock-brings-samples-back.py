"""A retry under its own UUIDv7 brings deleted samples back, if the sender's clock is 5 s ahead. CONTROL=1 has the right clock.

The samples are 10 minutes old. A batch of events under such a key stays deleted.
"""
from ONC_common import *


def case(s):
    c = s.cluster(flags=[])
    t, then = c.tenant("acme"), int(time.time()) - 600
    time.sleep(2)
    key = uuid7(ahead=0 if CONTROL else 5)
    samples = lambda: remote_write(t, [({"__name__": "m", "who": "u7"}, [((then + i) * 1000, i) for i in range(20)])], key=key)
    events = lambda: t.write("events", [{"time": then + i, "who": "u7"} for i in range(20)], key=key)
    samples().status == 204 and events().ok or skip("saving")
    time.sleep(1)
    for d in ("metrics", "events"):
        must(t.delete(d, "who = 'u7'"), "the delete")
        count(t, d) == 0 or skip("the delete left events")
    time.sleep(10)
    told, _ = samples(), events()
    said = f"the retry got {told.status}: {count(t, 'metrics')} of 20 deleted samples are back, and {count(t, 'events')} events"
    require(count(t, "metrics") + count(t, "events") == 0, said)
    return said


run(case, 100)
