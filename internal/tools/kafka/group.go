package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// A member runs the partitions that the consumer group gives to this process. Its client fetches nothing.
type member struct {
	*feed
	running context.Context

	mu    sync.Mutex
	owned map[int32]*partition
}

// privateBalancer has a name of its own, so Kafka refuses it a group that has other consumers.
// Those would take some of the partitions, and no message of these would ever be saved.
type privateBalancer struct {
	kgo.GroupBalancer
	name string
}

func (b privateBalancer) ProtocolName() string { return b.name }

// share takes part in the group until the feed ends, and returns why it did.
func (f *feed) share(ctx context.Context, connection []kgo.Opt) error {
	m := &member{feed: f, running: ctx, owned: map[int32]*partition{}}
	name := cmp.Or(f.Group, fmt.Sprintf("shardlog-%s-%s", f.dataset, f.id))
	group, err := kgo.NewClient(append(connection,
		kgo.ConsumerGroup(name), kgo.Balancers(privateBalancer{kgo.CooperativeStickyBalancer(), "shardlog-" + f.id}),
		kgo.SessionTimeout(f.SessionTimeout), kgo.HeartbeatInterval(f.SessionTimeout/10), kgo.RebalanceTimeout(f.SessionTimeout),
		kgo.DisableAutoCommit(), kgo.OnPartitionsAssigned(m.take), kgo.OnPartitionsRevoked(m.giveUp), kgo.OnPartitionsLost(m.giveUp),
	)...)
	if err != nil {
		return err
	}
	group.PauseFetchTopics(f.Topic)
	group.AddConsumeTopics(f.Topic)
	f.log.Info("feeding", "topic", f.Topic, "dataset", f.dataset, "group", name)

	var fetching sync.WaitGroup
	fetching.Go(func() { f.fail(f.fetcher.run(ctx, f.log)) })
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, checkEvery)
		for round.Err() == nil {
			group.PollFetches(round).EachError(func(_ string, _ int32, err error) { m.noteError(round, name, err) })
		}
		cancel()
		m.commit(group)
	}
	m.stop(slices.Collect(maps.Keys(m.offsets())))
	fetching.Wait()
	leaving, cancel := context.WithTimeout(context.Background(), checkEvery)
	defer cancel()
	if group.LeaveGroupContext(leaving) == nil { // otherwise Close would wait for the brokers too
		group.Close()
	}
	return context.Cause(ctx)
}

func (m *member) noteError(round context.Context, group string, err error) {
	switch {
	case round.Err() != nil && errors.Is(err, round.Err()):
	case errors.Is(err, kerr.InconsistentGroupProtocol):
		m.fail(fmt.Errorf("group %q has consumers that feed something else: give --group with another name", group))
	case needsPerson(err):
		m.fail(fmt.Errorf("group %q: %w", group, err))
	default:
		m.log.Warn("trouble with the consumer group", "error", err)
	}
}

func (m *member) take(_ context.Context, _ *kgo.Client, assigned map[string][]int32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, number := range assigned[m.Topic] {
		if m.owned[number] == nil {
			m.owned[number] = m.startPartition(m.running, number)
		}
	}
	if len(assigned) > 0 {
		m.log.Info("took partitions", "partitions", assigned[m.Topic])
	}
}

func (m *member) giveUp(_ context.Context, _ *kgo.Client, revoked map[string][]int32) {
	m.stop(revoked[m.Topic])
}

func (m *member) stop(numbers []int32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, number := range numbers {
		if p := m.owned[number]; p != nil {
			p.stop()
		}
	}
	for _, number := range numbers {
		if p := m.owned[number]; p != nil {
			<-p.stopped
			delete(m.owned, number)
		}
	}
}

func (m *member) offsets() map[int32]kgo.EpochOffset {
	m.mu.Lock()
	defer m.mu.Unlock()
	offsets := map[int32]kgo.EpochOffset{}
	for number, p := range m.owned {
		offsets[number] = kgo.EpochOffset{Epoch: -1, Offset: p.saved.Load()}
	}
	return offsets
}

// commit tells Kafka the offsets for the sake of its tools that show lag. Nothing here reads them, so a failure does not matter.
func (m *member) commit(group *kgo.Client) {
	offsets := m.offsets()
	maps.DeleteFunc(offsets, func(_ int32, o kgo.EpochOffset) bool { return o.Offset == 0 })
	if len(offsets) > 0 && m.running.Err() == nil {
		group.CommitOffsets(m.running, map[string]map[int32]kgo.EpochOffset{m.Topic: offsets}, nil)
	}
}
