package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

// tryMetrics sends the same sample and a rule through each host. Every host must take both, and count the sample once.
func (f *fleet) tryMetrics() {
	ctx := f.t.Context()
	_, err := f.admin.PutTenant(ctx, "sampled", nil)
	must(f.t, err)
	token, err := f.admin.CreateToken(ctx, "sampled", "edit", "ingest", "query")
	must(f.t, err)
	for _, host := range f.hosts {
		front := "http://" + frontOf(host)
		call := func(method, path, body string) string {
			request, _ := http.NewRequestWithContext(ctx, method, front+path, strings.NewReader(body)) // the address is valid
			request.Header = http.Header{"Authorization": {"Bearer " + token.Token}, "Content-Type": {"application/json"}}
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				return err.Error()
			}
			defer reply.Body.Close()
			text, _ := io.ReadAll(reply.Body)
			return fmt.Sprintf("%d %s", reply.StatusCode, text)
		}
		harness.Eventually(f.t, host+" answers a sample, a rule and a query", func() error {
			written := standin.WriteSamples(ctx, front, token.Token, "", standin.Sample{Labels: map[string]string{"__name__": "m"}, Millis: 1000, Value: 1})
			rule := call(http.MethodPut, "/v1/alerts/m", `{"promql": "m"}`)
			answer := call(http.MethodGet, "/api/v1/query?time=2&query=count_over_time(m[1m])", "")
			isTaken, hasRule, hasSample := written == nil, strings.HasPrefix(rule, "2"), strings.Contains(answer, `[2,"1"]`)
			if !isTaken || !hasRule || !hasSample {
				return fmt.Errorf("it gives %v, %s and %s", written, rule, answer)
			}
			return nil
		})
	}
}
