package blobclient

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/stripe"
)

// surveyNames is how many objects are asked about at once. A node may read its disk for each that it lacks.
const surveyNames = 512

// Survey implements blob.Surveyor.
func (c *Client) Survey(ctx context.Context, _ string, names []string) ([]blob.Condition, error) {
	if err := blob.CheckNames(names); err != nil {
		return nil, err
	}
	var all []blob.Condition
	for batch := range slices.Chunk(names, surveyNames) {
		stocks := make([]stripe.Stock, len(batch))
		conditions, _ := c.survey(ctx, c.view.Load(), batch, stocks, nil)
		if slices.Contains(conditions, blob.Lost) {
			// A node may have answered before a part came to it, and the last holder after dropping it.
			// A part that moves during one survey is seen by the other.
			again, _ := c.survey(ctx, c.view.Load(), batch, stocks, nil)
			for i := range conditions {
				if conditions[i] == blob.Lost {
					conditions[i] = again[i]
				}
			}
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		all = append(all, conditions...)
	}
	return all, nil
}

// survey asks every node what it has of some objects, and adds that to their stocks. It also returns the errors of those that did not say.
// It waits for all of them, since any may know of a delete, unless it is for a reader, which is given each reply.
func (c *Client) survey(ctx context.Context, v *view, names []string, stocks []stripe.Stock, reader func(placement.Node, protocol.SurveyReply)) (_ []blob.Condition, errs []error) {
	timeout := protocol.SearchTimeout
	if reader != nil { // which waits for fragments as it would for copies
		timeout = readTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conditions, agreed := make([]blob.Condition, len(names)), 0
	answered := make([]bool, len(v.nodes))
	c.gather(ctx, v, protocol.MethodSurvey, v.toAll(protocol.Survey(names).Encode()), func(n placement.Node, b []byte, err error) {
		answered[n] = true
		if blob.IsDiscounted(ctx, v.Members[n].Name) {
			return
		}
		var reply protocol.SurveyReply
		if err == nil {
			reply, err = protocol.DecodeSurveyReply(b, len(names))
		}
		if err != nil {
			errs = append(errs, err)
			return
		}
		// It need not be in sync, and may never be: it can only catch up from the others, which are asked too.
		if reply.SyncState.Members == v.Fingerprint {
			agreed++
		}
		for i, h := range reply.Holdings {
			for _, p := range h.Parts {
				if !p.Damaged {
					stocks[i].Add(v.Members[n].Host, p.Name)
				}
			}
			if h.Deleted && reply.Version >= v.version { // a later list may have voided it
				conditions[i] = blob.Deleted
			} else if conditions[i] == blob.Unreachable && stocks[i].Readable() {
				conditions[i] = blob.Readable
			}
		}
		if reader != nil {
			reader(n, reply)
		}
	}, func() bool {
		for n, node := range v.nodes {
			if reader == nil && !answered[n] && !c.pool.Suspect(node.addr) {
				return false
			}
		}
		return !slices.Contains(conditions, blob.Unreachable)
	})
	for i := range conditions {
		if conditions[i] == blob.Unreachable && agreed == len(v.nodes) {
			conditions[i] = blob.Lost
		}
	}
	return conditions, errs
}
