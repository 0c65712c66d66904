package drive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/lanternwatch/shardlog/bench/oracle"
	"github.com/lanternwatch/shardlog/test/check/history"
)

// A request is one HTTP call. A body that is not []byte is sent as JSON.
type request struct {
	node                Node
	method, path, token string
	header              map[string]string
	body                any
	timeout             time.Duration
	// replied, if set, is shown the header of a success.
	replied func(http.Header)
	grpc    bool
	// client, if set, takes the place of the usual one.
	client *http.Client
}

func newClient(trust *tls.Config, http2 bool) *http.Client {
	t := &http.Transport{MaxIdleConnsPerHost: 8, IdleConnTimeout: 20 * time.Second, TLSClientConfig: trust.Clone(), Protocols: new(http.Protocols)}
	t.Protocols.SetHTTP1(!http2)
	t.Protocols.SetHTTP2(http2)
	t.Protocols.SetUnencryptedHTTP2(http2)
	return &http.Client{Transport: t}
}

// anyTimeout mixes clients that outwait a pause with ones that hang up before the reply.
func anyTimeout(rng *rand.Rand) time.Duration {
	switch rng.IntN(20) {
	case 0:
		return time.Millisecond + between(rng, 30*time.Millisecond)
	case 1, 2:
		return 45 * time.Second
	}
	return 4 * time.Second
}

// call makes one try, notes its outcome in op, and decodes a success into reply. A *[]byte gets it as it is.
func (d *Driver) call(op *history.Op, r request, reply any) {
	// A sender must be done within the key window, so a repeat does not outwait a pause that is longer than that.
	if op.Batch != nil && op.Sent != 0 && d.record.Now() > op.Sent.Add(d.cfg.KeyWindow/4) {
		r.timeout = min(r.timeout, 4*time.Second)
	}
	ctx, cancel := context.WithTimeout(d.retrying, r.timeout)
	defer cancel()
	op.Node, op.Sent = r.node.Name, d.record.Now()
	resp, text, err := d.exchange(ctx, r)
	op.Returned = d.record.Now()
	if err != nil {
		op.Status, op.Message = history.NoReply, err.Error()
		if e, ok := errors.AsType[*net.OpError](err); ok && e.Op == "dial" {
			op.Status = history.NotConnected
		}
		return
	}
	op.Status, op.RetryAfter = resp.StatusCode, resp.Header.Get("Retry-After") != ""
	// A 400 with a receipt has left some samples out, and saved the others.
	if r.path == remoteWritePath && (op.Status == http.StatusNoContent || op.Status == http.StatusBadRequest && resp.Header.Get("Shardlog-Position") != "") {
		op.Status = http.StatusOK
	}
	if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
		op.Skewed = date.Sub(op.Returned.Time()).Abs() > time.Hour
	}
	if op.OK() && r.grpc {
		op.Status, op.Code, op.Message = grpcOutcome(resp)
	}
	if op.OK() {
		if r.replied != nil {
			r.replied(resp.Header)
		}
		if raw, ok := reply.(*[]byte); ok {
			*raw = text
		} else if reply != nil && json.Unmarshal(text, reply) != nil {
			op.Status, op.Code, op.Message = http.StatusInternalServerError, "unreadable", string(text)
		}
		return
	}
	if r.grpc {
		return
	}
	var failure struct {
		Error struct {
			Code, Message string
			First, Next   int
			Missing       []oracle.Shard `json:"missing_shards"`
		}
	}
	_ = json.Unmarshal(text, &failure) // the judge notices a missing code
	op.Code, op.Message, op.Missing = failure.Error.Code, failure.Error.Message, failure.Error.Missing
	if op.Code == "offset_mismatch" && op.Batch != nil && op.Batch.Offsets != nil {
		op.Source = &history.Offsets{Source: op.Batch.Offsets.Source, First: failure.Error.First, Next: failure.Error.Next}
	}
}

func (d *Driver) exchange(ctx context.Context, r request) (resp *http.Response, text []byte, err error) {
	body, raw := r.body.([]byte)
	if !raw && r.body != nil {
		body, err = json.Marshal(r.body)
		if err != nil {
			return nil, nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, r.method, r.node.URL+r.path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	// Without this the transport would repeat a keyed request by itself, off the record.
	req.GetBody = nil
	req.Header.Set("Authorization", "Bearer "+r.token)
	req.Header.Set("Content-Type", "application/json")
	for name, value := range r.header {
		if value != "" {
			req.Header.Set(name, value)
		}
	}
	client := cmp.Or(r.client, d.http)
	if r.grpc {
		client = d.http2
	}
	resp, err = client.Do(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	text, err = io.ReadAll(resp.Body)
	return resp, text, err
}

func (d *Driver) admin(rng *rand.Rand, method, path string, body, reply any) bool {
	op := history.Op{Kind: history.Admin}
	d.call(&op, d.asAdmin(rng, method, path, body), reply)
	d.record.Add(&op)
	return op.OK()
}

func (d *Driver) asAdmin(rng *rand.Rand, method, path string, body any) request {
	return request{node: d.ingestNode(rng), method: method, path: path, token: d.cfg.AdminToken, body: body, timeout: 10 * time.Second}
}
