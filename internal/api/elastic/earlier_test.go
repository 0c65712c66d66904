package elastic

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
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
