package notify

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// A stray is an alert that fires in an Alertmanager and not in its rule. No choice of startsAt and endsAt
// prevents one: the last call to arrive decides whether an alert fires. But an Alertmanager lists what
// it holds, so strays can be found and ended by a node that remembers nothing of them.
//
// Labels don't say whose an alert is. Another cluster may have a tenant and a rule of the same names, and
// a proxy may add labels. So each alert names its origin and itself in its generatorURL, and only that is compared.

const (
	// A reading holds one alert at a time, and the strays that it has found. Further strays wait for the next.
	maxListedAlertBytes = 10 << 20 // the largest labels that a rule can have, with every character escaped
	maxStrayBytes       = 4 << 20
	maxReadsPerURL      = 4
	maxReadsPerTenant   = 16
	// The receiver is the tenant's, and may list anything. Only one of a tenant's readings at a time goes on past so many bytes.
	longListingBytes = 1 << 20
)

// holdings bound what all tenants' readings hold together: so many at once may hold over so many bytes, as
// strays or as the alert that is being read. Ordinary alerts need no place, so hostile receivers can't keep them out.
var holdings = [...]struct{ bytes, places int64 }{{64 << 10, 24}, {1 << 20, 2}}

var errNoPlace = errors.New("the receiver lists a very large alert, and the node is busy with others")

// holder is one reading's places in the first so many holdings.
type holder struct {
	taken *[len(holdings)]atomic.Int64
	count int
}

// cover takes the places that so many bytes need, and reports whether they were free.
func (h *holder) cover(bytes int64) bool {
	for ; h.count < len(holdings) && bytes > holdings[h.count].bytes; h.count++ {
		if h.taken[h.count].Add(1) > holdings[h.count].places {
			h.taken[h.count].Add(-1)
			return false
		}
	}
	return true
}

func (h *holder) release() {
	for i := range h.count {
		h.taken[i].Add(-1)
	}
}

// stray is the end of a listed alert. Its labels stay text, since a map of tiny ones takes ten times their bytes.
type stray struct {
	Labels       json.RawMessage `json:"labels"`
	Annotations  json.RawMessage `json:"annotations,omitempty"`
	EndsAt       time.Time       `json:"endsAt"`
	GeneratorURL string          `json:"generatorURL"`
}

// readerFunc makes a reader of a function.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// gated reads a listing, and calls enter before it goes on past longListingBytes.
func gated(body io.Reader, enter func() error) io.Reader {
	short := &io.LimitedReader{R: body, N: longListingBytes}
	gate := readerFunc(func([]byte) (int, error) {
		if short.N > 0 {
			return 0, io.EOF
		}
		return 0, cmp.Or(enter(), io.EOF)
	})
	return io.MultiReader(short, gate, body)
}

// origin begins the generatorURL of each of a rule's alerts.
func origin(cluster string, rule shard.RuleID) string {
	return fmt.Sprintf("urn:shardlog:%x:", xxh3.HashString128(fmt.Sprint(cluster, " ", rule)).Bytes())
}

func (m Message) generatorURL(cluster string) string {
	return fmt.Sprintf("%s%x", origin(cluster, m.rule.ID), xxh3.HashString128(m.identity()).Bytes())
}

// firingIn returns the generatorURL of each alert that fires in a rule.
func (c *Client) firingIn(rule *shard.Rule) map[string]bool {
	firing := map[string]bool{}
	for _, m := range Active(rule, rule.Alerts, "") {
		firing[m.generatorURL(c.Cluster)] = true
	}
	return firing
}

// EndStrays ends the alerts that an Alertmanager holds for a rule, and that do not fire.
// If there seem to be any, it calls current for a reading of the rule that is later than the Alertmanager's
// answer. That decides, since an alert may have begun to fire in between.
func (c *Client) EndStrays(ctx context.Context, to shard.Address, rule *shard.Rule, now time.Time, current func() (*shard.Rule, error)) error {
	if c.Muted {
		return nil
	}
	target, err := url.Parse(to.URL)
	if err != nil {
		return errors.New("the URL is not valid")
	}
	addAlertsPath(target)
	release, err := c.acquireBoth(ctx, slotKey{tenant: rule.ID.Tenant, url: to.URL, reads: true}, maxReadsPerURL, maxReadsPerTenant)
	if err != nil {
		return err
	}
	defer release()
	held := &holder{taken: &c.holders}
	defer held.release()
	var releaseLong func()
	strays, err := c.findStrays(ctx, *target, rule, now, held, func() (err error) {
		releaseLong, err = c.acquire(ctx, slotKey{tenant: rule.ID.Tenant, reads: true, long: true}, 1)
		return err
	})
	if releaseLong != nil {
		defer releaseLong()
	}
	if err != nil || len(strays) == 0 {
		return err
	}
	rule, err = current()
	if err != nil {
		return err
	}
	firing := c.firingIn(rule)
	strays = slices.DeleteFunc(strays, func(a stray) bool { return firing[a.GeneratorURL] })
	if len(strays) == 0 {
		return nil
	}
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(strays); err != nil {
		return err
	}
	return c.post(ctx, target, func() io.Reader { return bytes.NewReader(body.Bytes()) })
}

// findStrays returns the end of each. It calls isLong once the listing turns out to be, and waits for that.
// If it may hold no more it returns those that it has found.
func (c *Client) findStrays(ctx context.Context, target url.URL, rule *shard.Rule, now time.Time, held *holder, isLong func() error) ([]stray, error) {
	query := target.Query()
	query.Add("filter", fmt.Sprintf("tenant=%q", rule.TenantName))
	query.Add("filter", fmt.Sprintf("alertname=~%q", rule.ID.Name+"|"+unknownAlert)) // a dot in the name only lists more
	target.RawQuery = query.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return nil, errors.New("the URL is not valid")
	}
	reply, err := c.do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the receiver answered %d", reply.StatusCode)
	}
	errNoList := errors.New("the receiver's answer is not a whole list of alerts")
	limited := &io.LimitedReader{R: gated(reply.Body, isLong), N: maxListedAlertBytes}
	var strayBytes int64
	decoder := json.NewDecoder(readerFunc(func(p []byte) (int, error) {
		if !held.cover(strayBytes + maxListedAlertBytes - limited.N) {
			return 0, errNoPlace
		}
		return limited.Read(p[:min(len(p), 16<<10)])
	}))
	if first, _ := decoder.Token(); first != json.Delim('[') {
		return nil, errNoList
	}
	var strays []stray
	own, firing := origin(c.Cluster, rule.ID), c.firingIn(rule)
	for ; strayBytes < maxStrayBytes && decoder.More(); limited.N = maxListedAlertBytes {
		var listed struct {
			stray
			UpdatedAt time.Time `json:"updatedAt"`
		}
		offset := decoder.InputOffset()
		switch err := decoder.Decode(&listed); {
		case errors.Is(err, errNoPlace) && len(strays) > 0:
			return strays, nil
		case errors.Is(err, errNoPlace):
			return nil, err
		case err != nil:
			return nil, errNoList
		}
		if !strings.HasPrefix(listed.GeneratorURL, own) || firing[listed.GeneratorURL] {
			continue
		}
		// An end that is ahead of the Alertmanager's clock would leave the alert firing, and updatedAt is by that clock.
		listed.EndsAt = now
		if !listed.UpdatedAt.IsZero() {
			listed.EndsAt = listed.UpdatedAt
		}
		strays = append(strays, listed.stray)
		strayBytes += decoder.InputOffset() - offset
	}
	return strays, nil
}
