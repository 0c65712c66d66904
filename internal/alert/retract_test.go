package alert

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// slowPager takes each event 5 s after it was sent, as if its sender had been paused.
type slowPager chan [2]string

func (p slowPager) RoundTrip(request *http.Request) (*http.Response, error) {
	var event map[string]any
	err := json.NewDecoder(request.Body).Decode(&event)
	time.Sleep(5 * time.Second)
	p <- [2]string{event["event_action"].(string), event["dedup_key"].(string)}
	return httptest.NewRecorder().Result(), err
}

func TestATriggerThatAnotherNodeHasEndedMeanwhileIsResolvedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, pager, address := newSendingRule(t, false), make(slowPager, 8), rules.Address{Type: notify.PagerDuty, URL: "http://pager", RoutingKey: "k"}
		r.directory.evaluator.cfg.Notifier = notify.NewClientOver(pager)
		r.put(plainRule, address)
		r.evaluate([]rules.Alert{{Labels: labelsOf("a"), Firing: true, Since: r.directory.evaluator.clock.now()}})
		r.evaluate(nil, labelsOf("a"))
		r.add(&rules.Delivered{Rule: r.id, Address: address, Seq: 2})
		time.Sleep(time.Minute)
		var events [][2]string
		for len(pager) > 0 {
			events = append(events, <-pager)
		}
		if len(events) == 0 || !slices.Equal(events, [][2]string{{"trigger", events[0][1]}, {"resolve", events[0][1]}}) {
			t.Errorf("PagerDuty got %v", events)
		}
	})
}
