"""A keyed batch that is left out, since a delete has just taken it, gets 200 with a position after that delete, and nothing tells its sender.

By docs/reference/api.md an answer at or past a receipt's position counts its events, unless a delete lies above that position.
CONTROL=1 sends it again within the first try's key window.
"""
from ONC_common import *


def case(s):
    c = s.cluster(flags=["--hurry", "--key-window", "20s"])
    t, then = c.tenant("acme"), int(time.time()) - 600
    send = lambda: must(patiently(lambda: t.write("d", [{"time": then + i, "g": "x"} for i in range(50)], key="day-1")), "the batch").body
    send()
    CONTROL or outlast_keys(t)
    deleted = must(t.delete("d", "g = 'x'"), "the delete").body["positions"]
    must(t.write("d", [{"g": "y"}]), "another event")
    receipt = send()
    time.sleep(1)
    answer = must(t.query("SELECT count(*) FROM d WHERE g = 'x'"), "counting").body
    said = f"the delete is at {deleted}, the resend got {receipt}, and the answer at {answer['positions']} is {answer['rows']}"
    owed = 50 if receipt["position"] > deleted[str(receipt["shard"])] else 0
    require(answer["rows"] == [[owed]], said)
    return said


run(case, 170)
