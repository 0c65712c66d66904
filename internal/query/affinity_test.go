package query

import "testing"

func TestAnAnswerNamesTheNodeThatHasItsViews(t *testing.T) {
	c := newCluster(t, 3, 4)
	c.send(events(10, 0))
	owners := map[string]bool{}
	for _, n := range c.nodes {
		a, err := n.Query(t.Context(), Tenant{ID: c.id.Tenant}, Request{SQL: countAll})
		c.must(err)
		if a.Affinity == nil || a.Affinity.From != n.name {
			t.Fatalf("%s gave the hint %+v", n.name, a.Affinity)
		}
		owners[a.Affinity.To] = true
	}
	for _, n := range c.nodes { // A hedge may win too.
		if n.peers.IsFirst(c.writer.Layout.Home(c.id)) && !owners[n.name] {
			t.Errorf("the hints name %v, and not %s", owners, n.name)
		}
	}
	if a := c.expect("SELECT k FROM d WHERE k = 3", "[[3]]"); a.Affinity != nil {
		t.Errorf("a search has the hint %+v", a.Affinity)
	}
}
