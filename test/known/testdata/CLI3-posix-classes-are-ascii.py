"""A delete by [[:alpha:]] takes names that PostgreSQL in a UTF-8 locale keeps. CONTROL=1: ASCII names."""
from harness import *
from CLI_common import *


def case(s):
    t = s.cluster().tenant("acme")
    must(t.write("people", [{"name": name} for name in ["Ada", "Emile" if CONTROL else "Émile", "123"]]), "writing")
    where = "name !~ '^[[:alpha:]]+$'"
    shown = t.query(f"SELECT name FROM people WHERE {where}")
    if t.delete("people", where, key="k").refused:
        return "refused"
    left = must(t.query("SELECT name FROM people"), "reading").rows
    require(len(left) == 2, f"the delete left {left} of two good names; its query had the warnings {shown.body.get('warnings')}")


run(case)
