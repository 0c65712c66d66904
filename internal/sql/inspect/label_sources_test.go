package inspect

import (
	"fmt"
	"testing"
)

func TestLabelSources(t *testing.T) {
	for text, want := range map[string]string{
		"SELECT upper(t.who), count(*) FROM d t WHERE who <> 'ada' GROUP BY 1":        "{[] [{upper(who) [who]}]}",
		"SELECT CASE WHEN who = 'ada' THEN 'it''s' ELSE team END, who = 'ada' FROM d": "{[it's] [{team [team]}]}",
		"SELECT *, 'a'::text FROM (SELECT coalesce(max(http.host), 'b') FROM d) t":    "{[a b] [{http.host [http.host]}]}",
		"SELECT upper((SELECT d.who FROM d)), sum(n * 2), now()":                      "{[] [{who [who]}]}",
		"SELECT (": "{[] []}",
	} {
		if got := fmt.Sprint(FindLabelSources(text)); got != want {
			t.Errorf("%s has %s, want %s", text, got, want)
		}
	}
}
