package proxy

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
)

// Such a reply has neither chunks nor a length, so only the way the connection ends can tell.
func TestAReplyOverHTTP10EndsInOrderOnlyIfItIsWhole(t *testing.T) {
	const size = 1<<20 + 100
	begun := make(chan struct{}, 1)
	node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Write(make([]byte, size))
		if r.URL.RawQuery == "cut" {
			<-begun
			panic(http.ErrAbortHandler)
		}
	})
	members := []cluster.Member{{Role: cluster.Query, HTTP: serve(t, node)}}
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for name, handler := range map[string]http.Handler{"a node": node, "a front": New(members, nil, nil, quiet)} {
		for _, config := range []*tls.Config{nil, certified.TLS} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			server := httpserver.New(handler, 0, nil, quiet)
			defer server.Close()
			go server.Serve(httpserver.NewListener(listener, config))
			for _, how := range []string{"whole", "cut"} {
				conn, err := net.Dial("tcp", listener.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				if config != nil {
					conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
				}
				io.WriteString(conn, "POST /v1/export?"+how+" HTTP/1.0\r\nContent-Length: 0\r\n\r\n")
				reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
				if err != nil {
					t.Fatal(err)
				}
				if how == "cut" {
					begun <- struct{}{}
				}
				got, err := io.Copy(io.Discard, reply.Body)
				if (err == nil) != (how == "whole") || err == nil && got != size {
					t.Errorf("%s, TLS %t: a %s reply ended after %d bytes with %v", name, config != nil, how, got, err)
				}
			}
		}
	}
}
