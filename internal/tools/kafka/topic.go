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

	metadata question[bounds]
	// listings has a *question[listing] for each listingKey, so that a silent broker holds up only its own partitions.
	listings sync.Map
}

// OnBrokerE2E sees what the client's retries would hide.
func (t *topic) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, call kgo.BrokerE2E) {
	if key == kmsg.SASLAuthenticate.Int16() && errors.Is(call.Err(), io.EOF) {
		t.turnedAway.Store(true)
	}
}

// bounds is what Kafka said of a topic at some moment: which partitions it has, and who knows their offsets.
type bounds struct {
	topic *topic
	// id changes when the topic is made anew. It is zero before Kafka 2.8.
	id         [16]byte
	partitions int
	leaders    map[int32]int32
}

// An extent is a partition's first offset, and the one after its last.
type extent struct {
	start, end int64
	// noEpochs is set if its broker can't be asked whether it still has a message.
	noEpochs bool
}

// An edge is an offset of a partition, in the terms of a ListOffsets request.
type edge struct {
	timestamp int64
	isolation int8
}

var logStart, logEnd, lastStable = edge{timestamp: -2}, edge{timestamp: -1}, edge{timestamp: -1, isolation: 1}

type listingKey struct {
	leader int32
	edge
}

// A listing has one edge of the partitions that a broker leads.
type listing struct {
	offsets map[int32]kmsg.ListOffsetsResponseTopicPartition
	// noEpochs comes with logStart.
	noEpochs bool
}

// of returns an extent that is from after its call.
func (b bounds) of(ctx context.Context, partition int32) (has extent, err error) {
	var asking sync.WaitGroup
	var startErr error
	asking.Go(func() { has.start, has.noEpochs, startErr = b.offset(ctx, partition, logStart) })
	has.end, _, err = b.offset(ctx, partition, logEnd)
	asking.Wait()
	if err := cmp.Or(startErr, err); err != nil {
		return extent{}, fmt.Errorf("no broker lists the offsets of partition %d: %w", partition, err)
	}
	return has, nil
}

func (b bounds) offset(ctx context.Context, partition int32, e edge) (offset int64, noEpochs bool, err error) {
	leader, known := b.leaders[partition]
	if !known || leader < 0 {
		return 0, false, kerr.LeaderNotAvailable
	}
	q, _ := b.topic.listings.LoadOrStore(listingKey{leader, e}, new(question[listing]))
	all, err := q.(*question[listing]).ask(ctx, func(ctx context.Context) (listing, error) { return b.list(ctx, leader, e) })
	found, listed := all.offsets[partition]
	if !listed || found.ErrorCode == kerr.UnknownTopicOrPartition.Code { // it has only just got this leader
		return 0, false, cmp.Or(err, error(kerr.NotLeaderForPartition))
	}
	return found.Offset, all.noEpochs, kerr.ErrorForCode(found.ErrorCode)
}

func (b bounds) list(ctx context.Context, leader int32, e edge) (listing, error) {
	wanted := kmsg.ListOffsetsRequestTopic{Topic: b.topic.name}
	for partition, itsLeader := range b.leaders {
		if itsLeader == leader {
			p := kmsg.NewListOffsetsRequestTopicPartition()
			p.Partition, p.Timestamp = partition, e.timestamp
			wanted.Partitions = append(wanted.Partitions, p)
		}
	}
	request, broker := kmsg.NewPtrListOffsetsRequest(), b.topic.kafka.Broker(int(leader))
	request.IsolationLevel, request.Topics = e.isolation, []kmsg.ListOffsetsRequestTopic{wanted}
	reply, err := broker.RetriableRequest(ctx, request)
	if err != nil {
		return listing{}, err
	}
	all := listing{map[int32]kmsg.ListOffsetsResponseTopicPartition{}, e == logStart && lacks(ctx, broker, kmsg.OffsetForLeaderEpoch)}
	for _, t := range reply.(*kmsg.ListOffsetsResponse).Topics {
		for _, p := range t.Partitions {
			all.offsets[p.Partition] = p
		}
	}
	return all, nil
}

// look returns bounds that are from after its call.
func (t *topic) look(ctx context.Context) (bounds, error) { return t.metadata.ask(ctx, t.ask) }

func (t *topic) ask(ctx context.Context) (b bounds, err error) {
	t.turnedAway.Store(false)
	metadata, err := ofAnyBroker(ctx, func(ctx context.Context) (*kmsg.MetadataResponse, error) {
		request := kmsg.NewPtrMetadataRequest()
		request.Topics = []kmsg.MetadataRequestTopic{{Topic: &t.name}}
		return request.RequestWith(ctx, t.kafka)
	})
	if _, untrusted := errors.AsType[x509.UnknownAuthorityError](err); untrusted {
		return b, fmt.Errorf("asking Kafka: %v: give its authority's certificate as --kafka-ca", err)
	} else if err != nil && t.turnedAway.Load() {
		return b, fmt.Errorf("the brokers hang up on the sign-in, so check the flags for SASL: %v", err)
	} else if err != nil {
		// A broker may just hang up on a client that it refuses.
		return b, fmt.Errorf("no broker answers, so check --brokers, and the flags for TLS and SASL: %w", err)
	}
	b.topic, b.leaders = t, map[int32]int32{}
	for _, described := range metadata.Topics {
		b.id, b.partitions, err = described.TopicID, len(described.Partitions), kerr.ErrorForCode(described.ErrorCode)
		for _, p := range described.Partitions {
			b.leaders[p.Partition] = p.Leader
		}
	}
	if err != nil {
		return b, fmt.Errorf("topic %q: %w", t.name, err)
	}
	return b, nil
}

// isUncompacted reports whether Kafka says that it drops messages only from the start of the topic's partitions.
func (t *topic) isUncompacted(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, kafkaTimeout)
	defer cancel()
	described, _ := ofAnyBroker(ctx, func(ctx context.Context) (kadm.ResourceConfigs, error) { // the ACLs need not allow it
		return kadm.NewClient(t.kafka).DescribeTopicConfigs(ctx, t.name)
	})
	return len(described) == 1 && slices.ContainsFunc(described[0].Configs, func(c kadm.Config) bool {
		return c.Key == "cleanup.policy" && c.MaybeValue() == "delete"
	})
}

// hasCommitted reports whether Kafka says that a partition has an offset, and no open transaction holds it back.
func (t *topic) hasCommitted(ctx context.Context, partition int32, offset int64) bool {
	ctx, cancel := context.WithTimeout(ctx, checkEvery)
	defer cancel()
	b, err := t.look(ctx)
	if err != nil {
		return false
	}
	end, _, err := b.offset(ctx, partition, lastStable)
	return err == nil && end > offset
}

// lacks reports whether a broker says that it does not take a kind of request.
func lacks(ctx context.Context, broker *kgo.Broker, request kmsg.Key) bool {
	query := kmsg.NewPtrApiVersionsRequest()
	query.ClientSoftwareName, query.ClientSoftwareVersion = "shardlog", "0" // a broker refuses empty ones
	versions, err := query.RequestWith(ctx, broker)
	return err == nil && versions.ErrorCode == 0 &&
		!slices.ContainsFunc(versions.ApiKeys, func(k kmsg.ApiVersionsResponseApiKey) bool { return k.ApiKey == request.Int16() })
}
