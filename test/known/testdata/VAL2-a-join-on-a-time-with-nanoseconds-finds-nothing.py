"""On the PostgreSQL port, past a join, an event's time is earlier than the same instant in a field or in VALUES. CONTROL=1 has no nanoseconds."""
import sys
from PGR_common import *


def case(s):
    cluster = s.cluster()
    tenant, times = cluster.tenant("acme"), [f"2027-01-09T10:00:0{i}.123456{'' if CONTROL else 789}Z" for i in range(5)]
    must(tenant.write("starts", [{"time": t, "id": i} for i, t in enumerate(times)]), "writing")
    must(tenant.write("ends", [{"id": i, "started_at": t} for i, t in enumerate(times)]), "writing")
    db, listed, problems = Postgres(cluster, tenant), ", ".join(f"('{t}'::timestamptz)" for t in times), []
    for rest, wanted in [("JOIN ends e ON s.id = e.id AND s.time = e.started_at", 5),
                         ("JOIN ends e ON s.id = e.id AND s.time >= e.started_at", 5),
                         ("JOIN ends e ON s.id = e.id AND s.time < e.started_at", 0),
                         ("WHERE NOT EXISTS (SELECT 1 FROM ends e WHERE s.id = e.id AND s.time = e.started_at)", 0),
                         ("JOIN ends e ON s.id = e.id AND s.time = e.started_at::timestamptz", 5),
                         (f"WHERE time IN (VALUES {listed})", 5),
                         (f"JOIN (VALUES {listed}) v(t) ON s.time = v.t", 5),
                         (f"JOIN unnest('{{{','.join(times)}}}'::timestamptz[]) v(t) ON s.time = v.t", 5)]:
        db.warnings.clear()
        rows = db.rows(f"SELECT count(*) FROM starts s {rest}")
        if rows is not None and not db.warnings and int(rows[0][0]) != wanted:
            problems.append(f"{re.sub(r'.2027.*Z.', '...', rest)} counts {rows[0][0]} for {wanted}")
    require_none(problems)
    return "every form finds the events"


run(case, 100)
