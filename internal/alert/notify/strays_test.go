package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

type roundTrip func(*http.Request) string

func (f roundTrip) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(f(request)))}, nil
}

func TestOnlyARulesOwnStraysAreEnded(t *testing.T) {
	ruleWith := func(name string, hosts ...string) *shard.Rule {
		rule := &shard.Rule{ID: shard.RuleID{Tenant: 1, Name: name}, TenantName: "acme"}
		for _, host := range hosts {
			rule.Alerts = append(rule.Alerts, shard.Alert{Labels: `{"host":"` + host + `"}`, Firing: true})
		}
		return rule
	}
	var held []postableAlert
	c, to, now := NewClient(new(Policy)), shard.Address{Type: Alertmanager, URL: "http://manager"}, time.Now()
	c.http.Transport = roundTrip(func(request *http.Request) string {
		if request.Method == http.MethodGet {
			list, _ := json.Marshal(held)
			return string(list)
		}
		var alerts []postableAlert
		_ = json.NewDecoder(request.Body).Decode(&alerts)
		for _, a := range alerts {
			a.Labels["added"] = "by a proxy"
		}
		held = append(held, alerts...)
		return ""
	})
	send := func(cluster string, rule *shard.Rule) {
		c.Cluster = cluster
		if err := c.Send(t.Context(), to, Active(rule, rule.Alerts, ""), now); err != nil {
			t.Fatal(err)
		}
	}
	send("theirs", ruleWith("r", "of another cluster"))
	send("ours", ruleWith("r2", "of another rule"))
	send("ours", ruleWith("r", "firing", "just begun", "stray"))
	before := len(held)
	err := c.EndStrays(t.Context(), to, ruleWith("r", "firing"), now, func() (*shard.Rule, error) { return ruleWith("r", "firing", "just begun"), nil })
	if ends := held[before:]; err != nil || len(ends) != 1 || ends[0].Labels["host"] != "stray" || ends[0].EndsAt.After(now) {
		t.Errorf("ended %+v, %v", ends, err)
	}

	for _, answer := range []string{"", "{}", "[{", `[{"generatorURL":"` + strings.Repeat("x", 2*maxListedAlertBytes) + `"}]`} {
		c.http.Transport = roundTrip(func(*http.Request) string { return answer })
		if c.EndStrays(t.Context(), to, ruleWith("r"), now, nil) == nil {
			t.Errorf("%.20q passed for a list", answer)
		}
	}
}

// SJ2. The receiver is the tenant's, and may list anything.
func TestAListingTakesMemoryInProportionToItsBytes(t *testing.T) {
	rule, c := &shard.Rule{ID: shard.RuleID{Tenant: 1, Name: "r"}}, NewClient(new(Policy))
	var labels strings.Builder
	for i := 0; labels.Len() < 2<<20; i++ {
		fmt.Fprintf(&labels, `"%x":"<",`, i)
	}
	list := `[{"generatorURL":"` + origin("", rule.ID) + `","labels":{` + labels.String() + `"":""}}]`
	c.http.Transport = roundTrip(func(request *http.Request) string {
		if request.ContentLength > int64(len(list))+100 {
			t.Errorf("%d bytes were sent back for %d", request.ContentLength, len(list))
		}
		return list
	})
	allocations := testing.AllocsPerRun(1, func() {
		if err := c.EndStrays(t.Context(), shard.Address{URL: "http://manager"}, rule, time.Now(), func() (*shard.Rule, error) { return rule, nil }); err != nil {
			t.Error(err)
		}
	})
	if allocations > 20_000 {
		t.Errorf("it took %.0f allocations", allocations)
	}
}

// stalling is a receiver that lists 8 MiB of an alert, and then says no more. It counts the bytes that are read.
type stalling struct{ read *atomic.Int64 }

func (s stalling) RoundTrip(request *http.Request) (*http.Response, error) {
	r, w := io.Pipe()
	context.AfterFunc(request.Context(), func() { w.Close() })
	go func() {
		_, _ = io.WriteString(w, `[{"generatorURL":"`)
		for range 128 {
			n, _ := w.Write(bytes.Repeat([]byte("x"), 64<<10))
			s.read.Add(int64(n))
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: r}, nil
}

// SJ2.
func TestATenantReadsOneLongListingAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var read atomic.Int64
		c := NewClient(new(Policy))
		c.http.Transport = stalling{&read}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		begin := func(tenant shard.TenantID, readings int) (mebibytes int64) {
			for i := range readings {
				go c.EndStrays(ctx, shard.Address{URL: fmt.Sprint("http://manager/", i)}, &shard.Rule{ID: shard.RuleID{Tenant: tenant}}, time.Now(), nil)
			}
			synctest.Wait()
			return read.Swap(0) >> 20
		}
		if got := begin(1, 16); got > 8+16 {
			t.Errorf("one tenant's readings hold %d MiB", got)
		}
		if got := begin(2, 1); got != 8 {
			t.Errorf("another tenant's was held up at %d MiB", got)
		}
	})
}

// stallingByHost counts apart for each host, whose name is its number.
type stallingByHost []atomic.Int64

func (s stallingByHost) RoundTrip(request *http.Request) (*http.Response, error) {
	host, _ := strconv.Atoi(request.URL.Host)
	return stalling{&s[host]}.RoundTrip(request)
}

// TG5. Parsing takes several times the bytes that are read, so these must stay far below the least budget of a node, 512 MiB.
func TestManyTenantsLongListingsFitANode(t *testing.T) {
	for _, readings := range []int{1, maxReadsPerTenant} {
		synctest.Test(t, func(t *testing.T) {
			var read [10 * maxReadsPerTenant]atomic.Int64
			var ended [len(read)]atomic.Bool
			c := NewClient(new(Policy))
			c.http.Transport = stallingByHost(read[:])
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for tenant := range shard.TenantID(10) {
				rule := &shard.Rule{ID: shard.RuleID{Tenant: tenant + 1, Name: "r"}}
				for i := range readings {
					go func() {
						host := int(tenant)*readings + i
						_ = c.EndStrays(ctx, shard.Address{URL: fmt.Sprint("http://", host)}, rule, time.Now(), nil)
						ended[host].Store(true)
					}()
				}
			}
			synctest.Wait()
			var held int64
			for i := range read {
				if !ended[i].Load() {
					held += read[i].Load()
				}
			}
			if held > 64<<20 {
				t.Errorf("%d MiB of unfinished alerts are held at once", held>>20)
			}
			cancel()
			synctest.Wait()
			if c.holders[0].Load() != 0 || c.holders[1].Load() != 0 {
				t.Error("places were not given back")
			}
		})
	}
}

// TG5. These alerts stop short of making a listing long, so no tenant's turns bound them.
func TestManyTenantsShorterListingsFitANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := `[{"generatorURL":"` + strings.Repeat("x", longListingBytes*3/4)
		c := NewClient(new(Policy))
		c.http.Transport = hanging(start)
		var reading atomic.Int64
		for i := range 10 * maxReadsPerTenant {
			reading.Add(1)
			go func() {
				defer reading.Add(-1)
				rule := &shard.Rule{ID: shard.RuleID{Tenant: shard.TenantID(1 + i/maxReadsPerTenant), Name: "r"}}
				_ = c.EndStrays(t.Context(), shard.Address{URL: fmt.Sprint("http://", i)}, rule, time.Now(), nil)
			}()
		}
		synctest.Wait()
		if held := reading.Load() * int64(len(start)); held == 0 || held > 64<<20 {
			t.Errorf("%d MiB of unfinished alerts are held at once", held>>20)
		}
	})
}

// hanging is a receiver that sends its text, and then says no more.
type hanging string

func (h hanging) RoundTrip(request *http.Request) (*http.Response, error) {
	rest := readerFunc(func([]byte) (int, error) {
		<-request.Context().Done()
		return 0, request.Context().Err()
	})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(io.MultiReader(strings.NewReader(string(h)), rest))}, nil
}

// TG5.
func TestStraysAreEndedWhileOthersHaveEveryPlace(t *testing.T) {
	rule, c := &shard.Rule{ID: shard.RuleID{Tenant: 1, Name: "r"}}, NewClient(new(Policy))
	for i, h := range holdings {
		c.holders[i].Store(h.places)
	}
	alert := func(origin string) string {
		return `{"generatorURL":"` + origin + `","labels":{"a":"` + strings.Repeat("x", 1000) + `"}},`
	}
	left := 500
	c.http.Transport = roundTrip(func(request *http.Request) string {
		if request.Method == http.MethodGet {
			return "[" + strings.Repeat(alert("theirs"), 2000) + strings.Repeat(alert(origin("", rule.ID)), left) + "{}]"
		}
		var ends []stray
		_ = json.NewDecoder(request.Body).Decode(&ends)
		left -= len(ends)
		return ""
	})
	for left > 0 {
		before := left
		err := c.EndStrays(t.Context(), shard.Address{URL: "http://manager"}, rule, time.Now(), func() (*shard.Rule, error) { return rule, nil })
		if err != nil || left == before {
			t.Fatalf("%d strays are left: %v", left, err)
		}
	}
}
