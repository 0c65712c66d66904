package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/query"
)

// scriptedReads answers each query by a function.
type scriptedReads struct {
	Reads
	answer func(context.Context, query.Request) (*query.Answer, error)
}

func (r scriptedReads) Query(ctx context.Context, _ query.Tenant, req query.Request) (*query.Answer, error) {
	return r.answer(ctx, req)
}

func answerOf(n int64) *query.Answer { return &query.Answer{Rows: [][]value.Value{{value.Int(n)}}} }

// askInInstalments calls a server that has no tokens to check.
func askInInstalments(t *testing.T, body string, answer func(context.Context, query.Request) (*query.Answer, error)) *http.Response {
	s := &server{Config: Config{Reads: scriptedReads{answer: answer}}}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), time.Hour)
		call, err := readQuery(r)
		var reply any
		if err == nil {
			reply, err = s.query(ctx, control.Grant{}, call)
		}
		cancel()
		if err != nil {
			WriteError(w, err)
		} else {
			reply.(http.Handler).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	reply, err := front.Client().Post(front.URL, "application/json", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reply.Body.Close() })
	return reply
}

const inInstalments = `{"sql": "", "instalments": true}`

func TestAnInstalmentComesAtOnceAndIsNoAnswer(t *testing.T) {
	for last, failure := range map[string]error{`{"columns":[],"rows":[[2]]`: nil, `{"error":{"code":"timeout"`: apierr.New(apierr.Timeout, "late")} {
		seen := make(chan struct{})
		reply := askInInstalments(t, inInstalments, func(ctx context.Context, req query.Request) (*query.Answer, error) {
			err := req.Instalments(time.Unix(60, 0), answerOf(1))
			<-seen
			return answerOf(2), errors.Join(err, ctx.Err(), failure)
		})
		lines := bufio.NewReader(reply.Body)
		first, _ := lines.ReadString('\n')
		close(seen)
		rest, err := io.ReadAll(lines)
		if !strings.HasPrefix(first, `{"since":"1970-01-01T00:01:00Z","instalment":{"columns":[],"rows":[[1]]`) || !strings.HasPrefix(string(rest), last) ||
			err != nil || reply.Header.Get("Content-Type") != "application/x-ndjson" {
			t.Errorf("the reply is %v %s%s, %v", reply.Header, first, rest, err)
		}
	}
}

func TestAReplyWithoutInstalmentsIsTheUsualOne(t *testing.T) {
	for _, c := range []struct {
		body    string
		failure error
		status  int
	}{
		{inInstalments, nil, http.StatusOK},
		{inInstalments, apierr.New(apierr.OverLimit, "busy"), http.StatusTooManyRequests},
		{`{"sql": "", "instalments": true, "priority": "alert"}`, nil, http.StatusBadRequest},
	} {
		reply := askInInstalments(t, c.body, func(context.Context, query.Request) (*query.Answer, error) { return answerOf(1), c.failure })
		if reply.StatusCode != c.status || reply.Header.Get("Content-Type") != "application/json" {
			t.Errorf("%+v got %s, %v", c, reply.Status, reply.Header)
		}
	}
}

func TestAQueryInInstalmentsEndsWhenItsClientLeaves(t *testing.T) {
	ended := make(chan struct{})
	reply := askInInstalments(t, inInstalments, func(ctx context.Context, req query.Request) (*query.Answer, error) {
		defer close(ended)
		_ = req.Instalments(time.Unix(60, 0), answerOf(1))
		<-ctx.Done()
		return nil, ctx.Err()
	})
	reply.Body.Close()
	<-ended
}
