package proxy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/clock"
)

// C3. The wait here is that of an earlier proxy. A stall of its own dates a request in the same way: see package api.
func TestAProxyPassesOnHowLongARequestHasWaited(t *testing.T) {
	url := front(t, false, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		earliest, _ := clock.ArrivalOf(r.Context()).Between()
		fmt.Fprint(w, int(clock.Age(earliest).Hours()), r.Header.Get("Shardlog-Arrived") != "")
	})))
	r, _ := http.NewRequest(http.MethodPost, url+writePath, strings.NewReader("{}"))
	r.Header.Set("Shardlog-Waited", "7200000")
	reply, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if got, _ := io.ReadAll(reply.Body); string(got) != "2 true" {
		t.Errorf("the node has %s for the request's hours, and whether the proxy has dated it", got)
	}
}
