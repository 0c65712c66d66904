package logclient

import (
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// SetImpaired says whether other nodes can do work that this one can't. Meanwhile a call to a shard fails as soon as its
// node is silent or no sequencer is found, so that its caller can go elsewhere. A call that is only slow goes on.
func (c *Client) SetImpaired(impaired bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.impaired = impaired
}

// giveBack ends a call without a reply if the node is impaired, and reports whether it has.
// It spares those by which the node finds out that the logs are in reach again.
func (c *Client) giveBack(k *call) bool {
	if !c.impaired || k.done == nil || k.abandoned || k.Shard == logtypes.Control || k.Op == protocol.OpCommitted {
		return false
	}
	k.endInquiry()
	if k.at != nil {
		k.at.release(k)
	}
	k.isGivenBack, k.reply = true, protocol.Reply{}
	close(k.done)
	return true
}
