package elastic

import (
	"fmt"
	"maps"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

func TestAResendIsToldWhatAnEarlierBuildLeftOut(t *testing.T) {
	documents := []string{
		`{"id":0,"time":"2026-01-06T09:00:00.5Z"}`, `{"id":1,"time":0.042,"timestamp":1767690000}`,
		`{"id":2,"time":"2026-01-06 09:00:00"}`, `{"id":3,"time":"09:00","timestamp":1767690000}`, "{\"id\":4,\"m\":\"\xe9\"}", `{"id":5,"m":"\ud83d"}`,
		`{"id":6,"time":"never"}`,
	}
	body := "{\"index\":{}}\n" + strings.Join(documents, "\n{\"index\":{}}\n")
	for upgraded, good := range map[bool]int{true: 2, false: 6} {
		simtime.Test(t, func(t *testing.T) {
			l, tenant := newLedger(), ingest.Tenant{ID: 1}
			in := intake.New(l, 64<<20, nil, nil)
			if upgraded {
				_, err := in.Save(t.Context(), intake.Batch{
					Tenant: tenant, Dataset: "d", Memory: in.Reserve(tenant), Selection: intake.Within(quota.Limits{}),
					Key:   intake.Key(intake.Elasticsearch, "d", httptest.NewRequest("POST", "/", nil), []byte(body)),
					Lines: []byte(strings.Join(documents[:good], "\n")),
				})
				if err != nil {
					t.Fatal(err)
				}
			}
			for range 2 {
				r := httptest.NewRequest("POST", "/d/_bulk", strings.NewReader(body))
				r.SetPathValue("dataset", "d")
				outcome, err := Bulk(in, r, tenant, quota.Limits{})
				if err != nil {
					t.Fatal(err)
				}
				for id, it := range outcome.items {
					if saved := l.saved[fmt.Sprint(id)]; saved > 1 || (saved == 1) != (id < good) || it.saved() != (id < good) {
						t.Errorf("upgraded %t: item %d is saved %d times, and its error is %v", upgraded, id, saved, it.refusal)
					}
				}
			}
		})
	}
}

func TestAResendAcrossTheUpgradeCountsOnce(t *testing.T) {
	// The earlier build saved one of the indexes, and then failed.
	for _, selection := range []intake.Selection{intake.Within(quota.Limits{}), intake.OfPart(0, 1)} {
		for _, text := range []string{"plain", "to repair \xe9"} {
			simtime.Test(t, func(t *testing.T) {
				body := `{"index":{"_index":"a"}}` + "\n" + `{"id":0}` + "\n" + `{"index":{"_index":"b"}}` + "\n" + `{"id":1,"m":"` + text + `"}`
				l, tenant := newLedger(), ingest.Tenant{ID: 1}
				in := intake.New(l, 64<<20, nil, nil)
				_, err := in.Save(t.Context(), intake.Batch{
					Tenant: tenant, Dataset: "a", Memory: in.Reserve(tenant), Selection: selection, Lines: []byte(`{"id":0}`),
					Key: intake.Key(intake.Elasticsearch, "", httptest.NewRequest("POST", "/", nil), []byte(body)),
				})
				if err != nil {
					t.Fatal(err)
				}
				want := map[string]int{"0": 1, "1": 1}
				for range 3 {
					if got := told(t, l, l, quota.Limits{}, body); !maps.Equal(got, want) || !maps.Equal(l.saved, want) {
						t.Errorf("%x, %q: told of %v, and saved %v", selection, text, got, l.saved)
					}
				}
			})
		}
	}
}

func TestASkimmedRequestHasTheKeysOfAHeldOne(t *testing.T) {
	body := strings.Repeat(`{"index":{"_index":"a"}}`+"\n"+`{"id":0}`+"\n", 5000)
	in, r := intake.New(newLedger(), 64<<20, nil, nil), httptest.NewRequest("POST", "/_bulk", nil)
	b := &request{in: in, memory: in.Reserve(ingest.Tenant{})}
	if err := b.skim(r, strings.NewReader(body), "").err; err != nil {
		t.Fatal(err)
	}
	if b.key != intake.QuickKey(intake.Elasticsearch, "", r, []byte(body)) || b.earlierKey() != intake.Key(intake.Elasticsearch, "", r, []byte(body)) {
		t.Errorf("got %s and %s", b.key, b.earlierKey())
	}
}
