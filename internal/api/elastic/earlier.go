package elastic

import (
	"regexp"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

// A receipt says that its batch had the items that were good, and not which those were. Builds up to ab18a17
// took fewer for good. So where the receipt is theirs, a resend must not be told that the others are saved.

var errLeftOutEarlier = apierr.New(apierr.BadEvent, "an earlier version saved this request without the item, for its text or its time: send the item in a new request")

var strictTime = regexp.MustCompile(`^"\d{4}-\d\d-\d\d[Tt ]\d\d:\d\d:\d\d(\.\d+)?([Zz]|([+-]|\\u002[Bb])\d\d:\d\d)"$`)

// refuseAsEarlierBuildsDid follows judge.
func (x *index) refuseAsEarlierBuildsDid() {
	for _, it := range x.items {
		if it.saved() && (it.repaired || hasLooseTime(it.document)) {
			it.refusal = errLeftOutEarlier
		}
	}
}

func hasLooseTime(document []byte) (loose bool) {
	_ = event.Members(document, func(name, value []byte) { // judge has read it
		if string(name) == block.TimeField && string(value) != "null" && string(value) != "{}" {
			_, err := event.ParseTime(value)
			loose = err != nil || value[0] == '"' && !strictTime.Match(value)
		}
	})
	return loose
}
