package sql_test

import "testing"

// FLO4. The two of each pair differ only in declared types.
func TestKeysThatAreWrittenOtherwiseHaveOtherFingerprints(t *testing.T) {
	for first, second := range map[string]string{
		"extract(epoch FROM date_trunc('day', time))::text": "extract(epoch FROM time::date)::text",
		"extract(epoch FROM time::date::timestamp)::text":   "extract(epoch FROM time::date)::text",
	} {
		a, b := mustBind(t, "SELECT count(*) FROM d GROUP BY "+first), mustBind(t, "SELECT count(*) FROM d GROUP BY "+second)
		if a.Fingerprint == b.Fingerprint {
			t.Errorf("%s shares its results with %s", first, second)
		}
	}
}
