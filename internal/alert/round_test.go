package alert

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARoundIsSharedOnlyByRulesThatWereDueBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rounds
		var last round
		want := func(why string, shared bool, begun uint64) {
			got, err := r.after(t.Context(), trueClock{}, begun)
			if err != nil || (got.id == last.id) != shared {
				t.Errorf("%s: got %+v after %+v (%v)", why, got, last, err)
			}
			last = got
		}
		want("the first", false, 0)
		want("due with it", true, 0)
		want("due since", false, r.begun.Load())
		time.Sleep(roundLasts)
		want("queued for long", false, 0)
	})
}
