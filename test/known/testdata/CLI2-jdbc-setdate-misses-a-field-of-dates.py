"""JDBC's setDate finds the events whose field has that date, or the answer warns or is refused.

It needs java and /usr/share/java/postgresql.jar. CONTROL=1 binds the same date with setString.
"""
import sys
from harness import *
CONTROL = os.environ.get("CONTROL") == "1"
PROGRAM = """
import java.sql.*;
public class Main { public static void main(String[] a) throws Exception {
  try (Connection c = DriverManager.getConnection(a[0], "acme", a[1])) {
    for (String where : new String[] {"day = ?", "day IN (?)", "day <> ?", "day >= ?"}) {
      try (PreparedStatement p = c.prepareStatement("SELECT count(*) FROM orders WHERE " + where)) {
        if (a[2].equals("string")) p.setString(1, "2026-01-02"); else p.setDate(1, Date.valueOf("2026-01-02"));
        ResultSet r = p.executeQuery(); r.next();
        boolean warned = false;
        for (SQLWarning w = p.getWarnings(); w != null; w = w.getNextWarning()) warned |= !w.getMessage().contains("positions");
        System.out.println(warned ? "told" : r.getString(1));
      } catch (SQLException e) { System.out.println("told"); }
    }
}}}
"""


def case(s):
    cluster = s.cluster()
    tenant = cluster.tenant("acme")
    must(tenant.write("orders", [{"day": f"2026-01-0{i}"} for i in (1, 2, 3, 4)]), "writing")
    (s.folder / "Main.java").write_text(PROGRAM)
    address = cluster.nodes[cluster.named("query")[0]]["postgres"]
    ran = subprocess.run(["java", "-Duser.timezone=UTC", "-cp", "/usr/share/java/postgresql.jar", s.folder / "Main.java",
                          f"jdbc:postgresql://{address}/events", tenant.token, "string" if CONTROL else "date"], capture_output=True, text=True, timeout=60)
    if ran.returncode:
        skip(ran.stderr[-300:])
    right = {"day = ?": "1", "day IN (?)": "1", "day <> ?": "3", "day >= ?": "3"}
    require_none([f"{where} counts {got} in place of {want}, with no warning" for (where, want), got in zip(right.items(), ran.stdout.split()) if got not in (want, "told")])
    return f"the counts are {ran.stdout.split()}"


run(case)
