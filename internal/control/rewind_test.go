package control

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

// OPR3, BCK2, BCK3. The clocks are right, then two hours ahead, and then a year. The backup is rewound, and all that happens twice.
func TestARewindLeavesTokensAndGroupsWhatWasLeftOfTheirTime(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, n := newLeapingCluster(t, version.V4)
		ends := map[string]time.Time{}
		token := func(life time.Duration) string {
			token := c.token(n, "", life)
			ends[token] = time.Now().Add(life)
			return token
		}
		// heirs gives a token's end to another and to a group, and revokes it.
		heirs := func(maker string) {
			grant, heir := c.grant(n, maker), c.token(n, maker, 0)
			wantCode(t, cmp.Or(n.PutGroup(t.Context(), grant, heir, reading), n.RevokeToken(t.Context(), acmeAdmin, grant.TokenID, false)), "")
			ends[heir] = ends[maker]
			delete(ends, maker)
		}
		for rewind := range time.Duration(2) {
			token(30 * day)
			right := token(30 * day)
			c.leap(2 * time.Hour)
			heirs(right)
			token(day)
			time.Sleep(3 * time.Hour) // so that the wrong date of its creation has passed
			c.leap(year)
			ended := token(time.Minute)
			heirs(token(day))
			time.Sleep(time.Minute + 2*WitnessEvery)
			var cutShort []string
			n, cutShort = c.restoreRewound(n)
			if len(cutShort) > 0 {
				t.Errorf("the rewind has ended %v", cutShort)
			}
			c.wantTokens(n, apierr.Unauthorized, ended)
			delete(ends, ended)
			groups := n.view.Groups("acme")
			for token, want := range ends {
				end := c.grant(n, token).Expires
				if late := end.Std().Sub(want); late < 0 || late > (rewind+1)*20*time.Second {
					t.Errorf("a token that should end at %v ends %v later", want, late)
				}
				if g, isHeir := groups[token]; isHeir && g.Expires != end {
					t.Errorf("a group ends at %v, and the token from the same giver at %v", g.Expires.Std(), end.Std())
				}
			}
		}
	})
}

// Nothing says whether the wrong clocks set an end from before cluster version 4, or one that was inherited from such.
func TestARewindEndsAndNamesWhatHasOnlyADate(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, n := newLeapingCluster(t, version.V3)
		c.leap(year)
		old, lasting := c.token(n, "", day), c.token(n, "", 0)
		c.writesV3.Store(false)
		wantCode(t, cmp.Or(n.RaiseClusterVersion(t.Context(), version.V4), n.view.Sync(t.Context())), "")
		heir, brief := c.token(n, old, 2*day), c.token(n, old, time.Hour)
		wantCode(t, n.PutGroup(t.Context(), c.grant(n, old), "guests", reading), "")
		oldID := c.grant(n, old).TokenID
		n, ended := c.restoreRewound(n)
		time.Sleep(time.Second)
		c.wantTokens(n, apierr.Unauthorized, old, heir)
		c.wantTokens(n, "", lasting, brief)
		if all := strings.Join(ended, "; "); len(ended) != 3 || !strings.Contains(all, oldID) || !strings.Contains(all, `group "guests"`) {
			t.Errorf("the rewind names %s", all)
		}
		if roles := c.roles(n, "guests"); len(roles) > 0 {
			t.Errorf("the group still gives %v", roles)
		}
	})
}

// OPR3. An arrival that stayed ahead would void the calls on its target as its time drew near.
func TestNoCallFromBeforeARewindOvertakesALaterOne(t *testing.T) {
	h := newPeopleHistory(t)
	put := func(tenant string, at logtypes.Time) {
		h.now = at
		h.add("", `"op":"put_tenant","tenant":%q,"call":%s`, tenant, encode(call{Date: idempotency.Date{Earliest: at, Latest: at, Life: 2 * time.Minute}}))
	}
	now := h.now
	put("other", now.Add(time.Hour))
	h.Rewind(now)
	put("other", now.Add(59*time.Minute))
}

// A time that is added to the state must be rewound, or be listed here with the reason why it may stay.
func TestARewoundStateHasNoTimeInTheFuture(t *testing.T) {
	mayStay := map[string]string{".Calls.Until": "a call is only remembered for longer"}
	now, m := logtypes.Time(1.8e18), NewMachine()
	eachTime(reflect.ValueOf(&m.state).Elem(), "", true, func(_ string, at reflect.Value) { at.SetInt(int64(now.Add(year))) })
	m, err := ForNewCluster(m.Snapshot(nil))
	wantCode(t, err, "")
	m.Rewind(now)
	ahead := map[string]bool{}
	eachTime(reflect.ValueOf(&m.state).Elem(), "", false, func(path string, at reflect.Value) {
		if logtypes.Time(at.Int()) > now {
			ahead[path] = true
		}
	})
	if got, want := slices.Sorted(maps.Keys(ahead)), slices.Sorted(maps.Keys(mayStay)); !slices.Equal(got, want) {
		t.Errorf("these are in the future: %v, want %v", got, want)
	}
}

// eachTime visits the times in a value's exported fields. With fill, each map and slice first gets one element.
func eachTime(v reflect.Value, path string, fill bool, visit func(path string, at reflect.Value)) {
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[logtypes.Time]():
		visit(path, v)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() {
				eachTime(v.Field(i), path+"."+field.Name, fill, visit)
			}
		}
	case kind == reflect.Slice:
		if fill {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		for i := range v.Len() {
			eachTime(v.Index(i), path, fill, visit)
		}
	case kind == reflect.Map && fill:
		element := reflect.New(v.Type().Elem()).Elem()
		eachTime(element, path, fill, visit)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(reflect.Zero(v.Type().Key()), element)
	case kind == reflect.Map:
		for _, key := range v.MapKeys() {
			eachTime(v.MapIndex(key), path, fill, visit)
		}
	}
}
