"""An unforced delete whose number has a cast is accepted, and leaves the events that have it as text. CONTROL=1: no casts."""
from harness import *
from CLI_common import *


def case(s):
    t, problems = s.cluster().tenant("acme"), []
    forms = ["user_id = 7", "user_id = ANY(ARRAY[7, 9])"] if CONTROL else [
        "user_id = 7::bigint", "user_id = CAST(7 AS integer)", "user_id = ANY('{7,9}'::bigint[])", "user_id = ANY(ARRAY[7, 9]::bigint[])"]
    for i, where in enumerate(forms):
        must(t.write(f"d{i}", [{"user_id": 7}, {"user_id": "7"}, {"user_id": 8}]), "writing")
        reply = t.delete(f"d{i}", where, key="k")
        left = must(t.query(f"SELECT count(*) FROM d{i} WHERE user_id = '7'"), "counting").rows[0][0]
        if reply.ok and left:
            problems.append(f"{where} got 200, and left {left} of the user's 2 events")
        elif not reply.ok and reply.status != 400:
            skip(str(reply))
    require_none(problems)


run(case)
