package api

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
)

func TestStatusTakesAStorageNodesWordOnlyByTheCurrentList(t *testing.T) {
	const old, current, short = `"members_version": 4`, `"members_version": 7`, `"members_version": 7, "unsafe": "a log is short"`
	for _, c := range []struct {
		details []string
		want    string
	}{
		{[]string{current}, ""},
		{[]string{short}, "a log is short"},
		{[]string{old}, "has not heard"},
		{[]string{old, old, current}, ""},
		{[]string{old, short}, "a log is short"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), probeTimeout)
			defer cancel()
			var n memberStatus
			asked := 0
			n.ask(ctx, 7, func() ([]byte, error) {
				asked++
				return []byte(`{"ready": true, "detail": {` + c.details[min(asked, len(c.details))-1] + `}}`), nil
			})
			if !n.Ready || !strings.Contains(n.Unsafe, c.want) || (n.Unsafe == "") != (c.want == "") {
				t.Errorf("%v: %+v", c.details, n)
			}
		})
	}
}
