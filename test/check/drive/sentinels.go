package drive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// sentinels is how many there are, so that every query node evaluates the rule of some.
const sentinels = 9

// A sentinel is a tenant with one rule, whose alert it turns on and off to time each change.
type sentinel struct {
	*Driver
	name, token string
	receiver    *httptest.Server

	mu sync.Mutex
	// last is the alert's latest change, and unknownAt when the rule last said that it was unknown.
	last      history.Change
	unknownAt history.Time
}

// serveWebhook listens where the cluster can call this process.
func (d *Driver) serveWebhook(receive http.HandlerFunc) (*httptest.Server, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(cmp.Or(d.cfg.OwnAddress, "127.0.0.1"), "0"))
	if err != nil {
		return nil, err
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: receive}}
	server.Start()
	return server, nil
}

// StartSentinels records how long alerts take, until stop is called.
func (d *Driver) StartSentinels() (stop func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	stop = func() {
		cancel()
		running.Wait()
	}
	for i := range sentinels {
		s, rng := &sentinel{Driver: d, name: fmt.Sprint("sentinel", i)}, d.rand(uint64(1<<41+i))
		if err := s.create(rng); err != nil {
			stop()
			return nil, err
		}
		running.Go(func() {
			defer s.receiver.Close()
			for step := 0; ctx.Err() == nil && s.toggle(rng, step); step++ {
				time.Sleep(between(rng, time.Second))
			}
		})
	}
	return stop, nil
}

func (s *sentinel) send(rng *rand.Rand, method, path, key string, body any) bool {
	var op history.Op
	header := map[string]string{"Idempotency-Key": key}
	s.call(&op, request{node: s.ingestNode(rng), method: method, path: path, token: s.token, header: header, body: body, timeout: time.Second}, nil)
	return op.OK()
}

func (s *sentinel) create(rng *rand.Rand) (err error) {
	s.receiver, err = s.serveWebhook(s.receive)
	if err != nil {
		return err
	}
	rule := map[string]any{"sql": history.LevelsSQL, "every": "1s", "notify": []map[string]string{{"type": "webhook", "url": s.receiver.URL}}}
	created := s.within(Timeout, func() bool {
		if !s.admin(rng, "PUT", "/v1/tenants/"+s.name, struct{}{}, nil) {
			return false
		}
		_, s.token = s.newToken(rng, s.name)
		return s.token != "" && s.send(rng, "POST", "/v1/datasets/levels/events", "first", map[string]int{"key": 0, "step": 0}) &&
			s.send(rng, "PUT", "/v1/alerts/level", "", rule)
	})
	if !created {
		s.receiver.Close()
		return fmt.Errorf("could not create the rule of %s", s.name)
	}
	return nil
}

func (s *sentinel) receive(_ http.ResponseWriter, r *http.Request) {
	var change history.Change
	_ = json.NewDecoder(r.Body).Decode(&change) // One that can't be read is never heard.
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case change.State == "unknown":
		s.unknownAt = s.record.Now()
	case change.State != "known" && change.Seq > s.last.Seq:
		s.last = change
	}
}

// toggle takes the level across zero, and reports whether the webhook heard of it in the end.
func (s *sentinel) toggle(rng *rand.Rand, step int) bool {
	by, want := 1, "firing"
	if step%2 == 1 {
		by, want = -1, "resolved"
	}
	event := map[string]int{"key": 0, "step": by}
	if !s.within(Timeout, func() bool {
		return s.send(rng, "POST", "/v1/datasets/levels/events", fmt.Sprint("step-", step), event)
	}) {
		s.record.Lapse(history.Recovers, "%s's dataset takes no batch", s.name)
		return false
	}
	op := &history.Op{Kind: history.Signal, Sent: s.record.Now()}
	var saidUnknown bool
	heard := s.within(Timeout, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		saidUnknown = s.unknownAt > op.Sent
		return s.last.State == want
	})
	op.Returned, op.Message = s.record.Now(), fmt.Sprintf("%s %s: heard %v, unknown meanwhile %v", s.name, want, heard, saidUnknown)
	s.record.Add(op)
	return heard
}
