package kafka

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// topic asks Kafka which offsets it has, once for all the partitions that want to know at a time.
type topic struct {
	name  string
	kafka *kgo.Client
	// turnedAway is set if a broker hung up on a sign-in since Kafka was last asked.
	turnedAway atomic.Bool

	mu    sync.Mutex
	asked time.Time
	last  bounds
	err   error
}

// OnBrokerE2E sees what the client's retries would hide.
func (t *topic) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, call kgo.BrokerE2E) {
	if key == kmsg.SASLAuthenticate.Int16() && errors.Is(call.Err(), io.EOF) {
		t.turnedAway.Store(true)
	}
}

// bounds is what Kafka had of a topic at some moment.
type bounds struct {
	// id changes when the topic is made anew. It is zero before Kafka 2.8.
	id           [16]byte
	partitions   int
	starts, ends map[int32]kadm.ListedOffset
	// unlisted says why those lack any partitions.
	unlisted error
	// noEpochs is set if the brokers can't be asked whether they still have a message.
	noEpochs bool
}

// of returns a partition's first offset, and the one after its last.
func (b bounds) of(partition int32) (start, end int64, err error) {
	s, e := b.starts[partition], b.ends[partition]
	if s.Topic == "" || e.Topic == "" || s.Err != nil || e.Err != nil {
		return 0, 0, fmt.Errorf("no broker lists the offsets of partition %d: %w", partition, cmp.Or(s.Err, e.Err, b.unlisted, error(kerr.LeaderNotAvailable)))
	}
	return s.Offset, e.Offset, nil
}

// look returns bounds that are from after its call.
func (t *topic) look(ctx context.Context) (bounds, error) {
	called := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.asked.After(called) {
		t.asked = time.Now()
		limited, cancel := context.WithTimeout(ctx, kafkaTimeout)
		defer cancel()
		t.last, t.err = t.ask(limited)
		if ctx.Err() != nil { // that is no answer for the others
			t.asked = time.Time{}
		}
	}
	return t.last, t.err
}

func (t *topic) ask(ctx context.Context) (b bounds, err error) {
	t.turnedAway.Store(false)
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &t.name}}
	metadata, err := request.RequestWith(ctx, t.kafka)
	if _, untrusted := errors.AsType[x509.UnknownAuthorityError](err); untrusted {
		return b, fmt.Errorf("asking Kafka: %v: give its authority's certificate as --kafka-ca", err)
	} else if err != nil && t.turnedAway.Load() {
		return b, fmt.Errorf("the brokers hang up on the sign-in, so check the flags for SASL: %v", err)
	} else if err != nil {
		// A broker may just hang up on a client that it refuses.
		return b, fmt.Errorf("no broker answers, so check --brokers, and the flags for TLS and SASL: %w", err)
	}
	for _, described := range metadata.Topics {
		b.id, b.partitions, err = described.TopicID, len(described.Partitions), kerr.ErrorForCode(described.ErrorCode)
	}
	if err != nil {
		return b, fmt.Errorf("topic %q: %w", t.name, err)
	}
	// A broker that is down fails only its own partitions, which of reports.
	admin := kadm.NewClient(t.kafka)
	var (
		asking    sync.WaitGroup
		starts    kadm.ListedOffsets
		startsErr error
	)
	asking.Go(func() { starts, startsErr = admin.ListStartOffsets(ctx, t.name) })
	asking.Go(func() { b.noEpochs = t.lacks(ctx, kmsg.OffsetForLeaderEpoch) })
	ends, endsErr := admin.ListEndOffsets(ctx, t.name)
	asking.Wait()
	b.starts, b.ends, b.unlisted = starts[t.name], ends[t.name], cmp.Or(startsErr, endsErr)
	return b, nil
}

// isUncompacted reports whether Kafka says that it drops messages only from the start of the topic's partitions.
func (t *topic) isUncompacted(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, kafkaTimeout)
	defer cancel()
	described, _ := kadm.NewClient(t.kafka).DescribeTopicConfigs(ctx, t.name) // the ACLs need not allow it
	return len(described) == 1 && slices.ContainsFunc(described[0].Configs, func(c kadm.Config) bool {
		return c.Key == "cleanup.policy" && c.MaybeValue() == "delete"
	})
}

// hasCommitted reports whether Kafka says that a partition has an offset, and no open transaction holds it back.
func (t *topic) hasCommitted(ctx context.Context, partition int32, offset int64) bool {
	ctx, cancel := context.WithTimeout(ctx, checkEvery)
	defer cancel()
	ends, _ := kadm.NewClient(t.kafka).ListCommittedOffsets(ctx, t.name) // other partitions' faults don't matter
	end, ok := ends.Lookup(t.name, partition)
	return ok && end.Err == nil && end.Offset > offset
}

// lacks reports whether a broker says that it does not take a kind of request.
func (t *topic) lacks(ctx context.Context, request kmsg.Key) bool {
	versions, err := kmsg.NewPtrApiVersionsRequest().RequestWith(ctx, t.kafka)
	return err == nil && versions.ErrorCode == 0 &&
		!slices.ContainsFunc(versions.ApiKeys, func(k kmsg.ApiVersionsResponseApiKey) bool { return k.ApiKey == request.Int16() })
}
