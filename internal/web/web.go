// Package web is the page that query nodes serve: plain modules with no build
// step, which call the public API and nothing else.
//
// Event data is untrusted. The page makes elements and text nodes and never
// parses markup, and the policy below has the browser hold it to that.
package web

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Route adds the page to mux. It needs no token, since it holds no data.
func Route(mux *http.ServeMux) {
	mux.Handle("GET /{$}", serve("index.html"))
	entries, _ := files.ReadDir("static") // it is embedded
	for _, e := range entries {
		mux.Handle("GET /static/"+e.Name(), serve(e.Name()))
	}
}

func serve(name string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, r, files, "static/"+name)
	}
}
