"""The repeat of an accepted delete by `shardlog delete --key` is refused as a likely mistake. CONTROL=1: no id as text arrives in between."""
from harness import *
from CLI_common import *


def case(s):
    from CON_common import Command
    c = s.cluster()
    t = c.tenant("acme")

    def delete():
        command = Command(s, c, t, "delete", "logs", "user_id = 7", "--yes", "--key", "erase-7")
        command.process.wait(40)
        return command
    must(t.write("logs", [{"user_id": 7}, {"user_id": 8}]), "writing")
    if (first := delete()).status:
        skip(first.said())
    must(t.write("logs", [{"user_id": 7 if CONTROL else "7"}]), "writing")
    again = delete()
    require(again.status == 0, f"the repeat exits {again.status} ({again.said()[:130]}), while over HTTP it gets {t.delete('logs', 'user_id = 7', key='erase-7').status}")


run(case)
