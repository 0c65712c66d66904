package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// A call that passed over part of its request would do something other than what was asked.
// DELETE /v1/datasets/d with a "where" would drop the whole dataset. So the native API refuses
// whatever it has no use for.

// parametersOf lists the query parameters of each route that has any.
var parametersOf = map[string][]string{
	"DELETE /v1/cluster/nodes/{node}":         {"force"},
	"GET /v1/node/control":                    {"after"},
	"PUT /v1/alerts/{rule}":                   {"dry_run"},
	"DELETE /v1/tenants/{tenant}/tokens/{id}": {"with_made"},
	"GET " + sourcePath:                       {"started"},
	"GET /v1/audit":                           {"subject"},
}

// takesBody reports whether a call's handler reads the body, and so checks it.
func takesBody(r *http.Request) bool {
	return (r.Method == http.MethodPost || r.Method == http.MethodPut) && r.Pattern != drainRoute && r.Pattern != finalizeRoute
}

// refuseUnasked fails if the request has a parameter or a body that its route does not read.
// It may read the body, so it comes after the token is checked.
func refuseUnasked(r *http.Request) error {
	parameters, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return apierr.New(apierr.BadRequest, "bad query string: %v", err)
	}
	for name, values := range parameters {
		if !slices.Contains(parametersOf[r.Pattern], name) {
			return apierr.New(apierr.BadRequest, "%s takes no parameter %.63q%s", r.Pattern, name, adviceFor(r))
		}
		if len(values) > 1 {
			return apierr.New(apierr.BadRequest, "the parameter %q is given twice", name)
		}
	}
	if takesBody(r) || r.ContentLength == 0 {
		return nil
	}
	err = readJSON(r, &struct{}{})
	if err != nil && apierr.From(err).Code == apierr.BadRequest {
		return apierr.New(apierr.BadRequest, "%s takes no body%s", r.Pattern, adviceFor(r))
	}
	return err
}

func adviceFor(r *http.Request) string {
	if r.Pattern == "DELETE /v1/datasets/{dataset}" {
		return ", and drops the whole dataset: to delete some events, POST to /v1/datasets/{dataset}/deletes"
	}
	return ""
}

// refuseRepeats fails if the valid JSON object in data has a name twice, of which encoding/json
// would keep the last. That package matches names in any case, so these are compared likewise.
func refuseRepeats(data []byte) error {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.UseNumber()
	return checkNames(dec, true)
}

// checkNames reads one value. Only the outermost names are sure to be a struct's: labels may differ in case alone.
func checkNames(dec *json.Decoder, outermost bool) error {
	opening, err := dec.Token()
	if _, nests := opening.(json.Delim); err != nil || !nests {
		return err
	}
	seen := map[string]bool{}
	for dec.More() {
		if opening == json.Delim('{') {
			token, err := dec.Token()
			if err != nil {
				return err
			}
			name, _ := token.(string)
			if outermost {
				name = strings.ToLower(strings.ToUpper(name))
			}
			if seen[name] {
				return apierr.New(apierr.BadRequest, "the body has %.63q twice", name)
			}
			seen[name] = true
		}
		if err := checkNames(dec, false); err != nil {
			return err
		}
	}
	_, err = dec.Token()
	return err
}

// refuseUncleanPaths answers 404 where a ServeMux would redirect to the cleaned path. A client
// that followed would turn DELETE /v1/tenants/acme/tokens/.. into DELETE /v1/tenants/acme.
// Extra slashes at the start, from a base URL that ends in one, name nothing else and may pass.
func refuseUncleanPaths(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked := "/" + strings.TrimSuffix(strings.TrimLeft(r.URL.Path, "/"), "/"); path.Clean(asked) != asked {
			WriteError(w, apierr.New(apierr.NotFound, `there is no call %s %.200s: no part of a path may be empty, "." or ".."`, r.Method, r.URL.Path))
			return
		}
		next.ServeHTTP(w, r)
	})
}
