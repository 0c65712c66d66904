package elastic

import (
	"io"
	"net/http"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

const (
	info = `{"name":"shardlog","cluster_name":"shardlog","cluster_uuid":"shardlog","version":{"number":"8.19.0","build_flavor":"default",` +
		`"minimum_wire_compatibility_version":"7.17.0","minimum_index_compatibility_version":"7.0.0"},"tagline":"You Know, for Search"}`
	license      = `"license":{"uid":"shardlog","type":"basic","mode":"basic","status":"active"}`
	acknowledged = `{"acknowledged":true}`
)

// probes are the calls that shippers make before they send. Each template and policy is said to
// exist, so that they do not try to install one. Those who do anyway are told yes where it
// makes no difference: datasets need neither creating nor mappings.
var probes = map[string]string{
	"GET /_cluster/health":            `{"cluster_name":"shardlog","status":"green","timed_out":false}`,
	"GET /_cat/health":                `[{"cluster":"shardlog","status":"green"}]`,
	"GET /_license":                   `{` + license + `}`,
	"GET /_xpack":                     `{` + license + `,"features":{"ilm":{"available":false,"enabled":false}}}`,
	"GET /_nodes":                     `{"cluster_name":"shardlog","nodes":{}}`,
	"GET /_nodes/{which...}":          `{"cluster_name":"shardlog","nodes":{}}`,
	"GET /_template/{name}":           `{}`,
	"PUT /_template/{name}":           acknowledged,
	"GET /_index_template/{name}":     `{"index_templates":[]}`,
	"PUT /_index_template/{name}":     acknowledged,
	"GET /_component_template/{name}": `{"component_templates":[]}`,
	"PUT /_component_template/{name}": acknowledged,
	"GET /_data_stream/{name}":        `{"data_streams":[]}`,
	"PUT /_data_stream/{name}":        acknowledged,
	"GET /_ilm/policy/{name}":         `{}`,
	"GET /_ingest/pipeline/{name}":    `{}`,
}

// RouteProbes answers the probes, and passes all else on. They tell nothing and change nothing, so they
// need no token.
func RouteProbes(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	for route, reply := range probes {
		mux.Handle(route, constant(reply))
	}
	for route, instead := range map[string]string{
		"PUT /_ilm/policy/{name}":      "there are no lifecycle policies: set the dataset's retention",
		"PUT /_ingest/pipeline/{name}": "there are no ingest pipelines: have the shipper parse the events",
	} {
		mux.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
			WriteError(w, r, apierr.New(apierr.BadRequest, "%s", instead))
		})
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, "/_") && !IsBulk(r.URL.Path):
			mux.ServeHTTP(w, r)
		case asksForInfo(r):
			constant(info).ServeHTTP(w, r)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// asksForInfo tells a shipper's GET / from that of someone who wants the web page.
func asksForInfo(r *http.Request) bool {
	if r.URL.Path != "/" || r.Method != http.MethodGet && r.Method != http.MethodHead {
		return false
	}
	accept, agent := r.Header.Get("Accept"), strings.ToLower(r.UserAgent())
	isShipper := r.Header.Get("Authorization") != "" || strings.Contains(accept, "json") || strings.Contains(agent, "elastic")
	return isShipper && !strings.Contains(accept, "text/html")
}

// Info answers GET / where there is no web page.
var Info = constant(info)

func constant(reply string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		setHeader(w.Header())
		_, _ = io.WriteString(w, reply+"\n") // the client has left
	})
}
