// Package web is the page that query nodes serve. It calls the public API and nothing else.
//
// Its sources are in ui, and static is built from them by "npm run build" there. The built
// files are committed, so that "go build" needs nothing more.
//
// Event data is untrusted. The page makes elements and text nodes and never
// parses markup, and the policy below has the browser hold it and its libraries to that.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
	"sync"
	"time"
)

//go:embed static
var files embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; font-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Route adds the page to mux. It needs no token, since it holds no data.
func Route(mux *http.ServeMux) {
	mux.Handle("GET /{$}", serve("index.html"))
	entries, _ := files.ReadDir("static") // it is embedded
	for _, e := range entries {
		mux.Handle("GET /static/"+e.Name(), serve(e.Name()))
	}
}

// serve has browsers ask each time whether a file has changed, so that an upgrade shows at once.
func serve(name string) http.HandlerFunc {
	load := sync.OnceValues(func() (content []byte, etag string) {
		content, _ = files.ReadFile("static/" + name) // it is embedded
		return content, fmt.Sprintf(`"%x"`, sha256.Sum256(content))
	})
	return func(w http.ResponseWriter, r *http.Request) {
		content, etag := load()
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		h.Set("ETag", etag)
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
	}
}
