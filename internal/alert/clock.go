package alert

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// maxSkew is how far the node's clock may be from the log's before it is overruled.
	maxSkew = 2 * time.Second
	// The clock is compared with the log's this often, and sooner if there is a doubt.
	calibrateEvery    = 6 * time.Hour
	recalibrateAfter  = 10 * time.Second
	betweenTwoSamples = 500 * time.Millisecond
)

var errUnsureClock = errors.New("this node's clock differs from the log's, and it cannot tell yet which is right")

// clock gives evaluations their now(). A rule over the last five minutes, run by a node
// whose clock is hours off, would see no events and resolve every alert. So the node's
// clock is used only while it agrees with the log's, which a majority of replicas sets.
type clock struct {
	local func() time.Time
	log   log.Log

	calibrating sync.Mutex

	mu sync.Mutex
	// It was reference at the monotonic time calibrated, which is zero before the first time.
	reference  logtypes.Time
	calibrated time.Time
	doubted    bool
}

func differ(a, b logtypes.Time) bool { return time.Duration(a-b).Abs() > maxSkew }

func (c *clock) now() logtypes.Time {
	local := logtypes.TimeOf(c.local())
	c.mu.Lock()
	defer c.mu.Unlock()
	estimate := c.reference.Add(time.Since(c.calibrated))
	if c.calibrated.IsZero() || !differ(local, estimate) {
		return local
	}
	return estimate
}

// monotonic returns the moment of this process's clock at which it was t.
func (c *clock) monotonic(t logtypes.Time) time.Time {
	return time.Now().Add(-max(0, time.Duration(c.now()-t)))
}

// observe takes in the stamp of a record that was appended just now.
func (c *clock) observe(stamp logtypes.Time) {
	if differ(c.now(), stamp) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.doubted = true
	}
}

func (c *clock) due() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	age := time.Since(c.calibrated)
	return c.calibrated.IsZero() || age > calibrateEvery || c.doubted && age > recalibrateAfter
}

// calibrate reads the log's clock if that is due, by appending a record that changes nothing.
// No rule may be evaluated until it has once succeeded.
func (c *clock) calibrate(ctx context.Context, s logtypes.Shard) error {
	if !c.due() {
		return nil
	}
	c.calibrating.Lock()
	defer c.calibrating.Unlock()
	if !c.due() {
		return nil
	}
	offset, err := c.measureOffset(ctx, s)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil:
		c.reference, c.calibrated, c.doubted = logtypes.TimeOf(c.local()).Add(offset), time.Now(), false
	case errors.Is(err, errUnsureClock) && !c.calibrated.IsZero():
		// The last calibration stands, and the doubt brings another try soon.
		c.reference, c.calibrated, c.doubted = c.reference.Add(time.Since(c.calibrated)), time.Now(), true
		return nil
	}
	return err
}

// measureOffset returns the log's clock less the node's.
//
// A large offset need not be the node's fault: stamps stand still while no majority has a
// good clock, and a reply can be slow. So it counts only if the stamps advance and the reply
// was prompt. Otherwise nothing is known, and above all not that the node's clock is right.
func (c *clock) measureOffset(ctx context.Context, s logtypes.Shard) (time.Duration, error) {
	first, err := c.sample(ctx, s)
	if err != nil || first.offset.Abs() <= maxSkew {
		return first.offset, err
	}
	beat.Sleep(ctx, betweenTwoSamples)
	second, err := c.sample(ctx, s)
	if err != nil || second.offset.Abs() <= maxSkew {
		return second.offset, err
	}
	if second.stamp < first.stamp.Add(betweenTwoSamples/2) || second.took > maxSkew/2 {
		return 0, errUnsureClock
	}
	return second.offset, nil
}

// A clockSample is one reading of the log's clock.
type clockSample struct {
	stamp logtypes.Time
	// offset is the stamp less the node's clock at the reply, and took is the round trip.
	offset, took time.Duration
}

func (c *clock) sample(ctx context.Context, s logtypes.Shard) (clockSample, error) {
	began := time.Now()
	appended, err := c.log.Append(ctx, s, shard.Encode(&shard.Evict{}))
	return clockSample{appended.Time, time.Duration(appended.Time - logtypes.TimeOf(c.local())), time.Since(began)}, err
}
