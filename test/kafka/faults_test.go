package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/test/harness"
)

const partitions = 6

// A stream numbers each partition's messages from 0. Between them it writes transactions that it aborts.
type stream struct {
	*setup
	// produced is the same for each partition.
	produced atomic.Int64
}

func (s *stream) run(stop context.Context) error {
	const perRound = 10
	ctx, transactions := s.Context(), s.connect(kgo.TransactionalID("stream"), kgo.TransactionTimeout(2*harness.Patience))
	for round := 0; beat.Sleep(stop, 25*time.Millisecond); round++ {
		inTransaction, isAborted := round%4 >= 2, round%4 == 3
		var records []*kgo.Record
		for i := range int64(partitions * perRound) {
			n := s.produced.Load() + i/partitions
			if isAborted {
				n = -1
			}
			records = append(records, &kgo.Record{Partition: int32(i % partitions), Value: fmt.Appendf(nil, `{"p": %d, "n": %d}`, i%partitions, n)})
		}
		var err error
		if inTransaction {
			err = errors.Join(transactions.BeginTransaction(), transactions.ProduceSync(ctx, records...).FirstErr(),
				transactions.EndTransaction(ctx, kgo.TransactionEndTry(!isAborted)))
		} else {
			err = s.producer.ProduceSync(ctx, records...).FirstErr()
		}
		if err != nil {
			return err
		}
		if !isAborted {
			s.produced.Add(perRound)
		}
	}
	return nil
}

// catchUp waits until more is saved of every partition than had been produced. Every answer on the way must be of whole beginnings.
func (s *stream) catchUp(after string) {
	s.Helper()
	target := s.produced.Load()
	harness.Eventually(s, "the feed goes on after "+after, func() error {
		answer, err := s.api.Query(s.Context(), client.Query{SQL: "SELECT p, count(*), count(DISTINCT n), max(n) + 1, min(n) FROM d GROUP BY p"})
		if err != nil {
			return err
		}
		caughtUp := 0
		for _, row := range answer.Rows {
			if row[1] != row[2] || fmt.Sprint(row[4]) == "-1" {
				s.Fatalf("after %s, a message counts twice or an aborted one counts: %v", after, answer.Rows)
			}
			// While a source moves, one answer may have a later batch and lack an earlier one, which another shard has.
			if count, _ := row[1].(json.Number).Int64(); row[1] == row[3] && count > target {
				caughtUp++
			}
		}
		if caughtUp < partitions {
			return fmt.Errorf("%d were produced of each, and the dataset has %v", target, answer.Rows)
		}
		return nil
	})
}

func TestEachMessageCountsOnceThroughFaults(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "8", "--ingest", "2", "--query", "1", "--no-restart")
	s := &stream{setup: newSetup(t, c, partitions)}
	producing, stop := context.WithCancel(t.Context())
	var producer sync.WaitGroup
	defer producer.Wait()
	defer stop()
	producer.Go(func() {
		if err := s.run(producing); err != nil {
			t.Error(err)
		}
	})
	repartition := func(width int) {
		_, err := s.api.Configure(t.Context(), "d", client.Settings{Partitions: width, Autoscale: new(false)})
		s.must(err)
	}

	first := s.feed()
	s.catchUp("the start")
	second := s.feed()
	second.Says("took partitions")
	repartition(8)
	s.catchUp("a rebalance")

	first.Signal(syscall.SIGKILL)
	c.Node("ingest-1").Kill()
	third := s.feed()
	s.catchUp("a feeder and an ingest node were killed")
	c.Node("ingest-1").Start()

	// It wakes with batches in hand, and believes that it still has its partitions.
	second.Signal(syscall.SIGSTOP)
	c.Node("log-1").Kill()
	s.catchUp("a feeder was paused and a log node killed")
	second.Signal(syscall.SIGCONT)
	c.Node("log-1").Start()
	repartition(2)
	s.broker.ShufflePartitionLeaders()
	s.catchUp("the feeder woke and Kafka's leaders moved")
	c.Node("log-1").AwaitReady()
	c.Node("ingest-1").AwaitReady()

	// The paused nodes wake with tries in hand.
	rival := s.feed("--group", "rival")
	rival.Says("took partitions")
	c.Node("log-2").Pause()
	c.Node("ingest-2").Pause()
	third.Signal(syscall.SIGKILL)
	s.catchUp("nodes were paused beside a rival group")
	c.Node("log-2").Resume()
	c.Node("ingest-2").Resume()
	repartition(4)
	s.catchUp("they woke")
	rival.Signal(syscall.SIGTERM)
	rival.Exits(0)

	stop()
	producer.Wait()
	for _, p := range s.broker.PartitionInfos(topic) {
		s.awaitOffset(p.Partition, uint64(p.HighWatermark))
	}
	n := s.produced.Load()
	s.awaitRows("SELECT count(*), count(DISTINCT n * 10 + p), sum(n) FROM d", fmt.Sprint([][]int64{{partitions * n, partitions * n, partitions * n * (n - 1) / 2}}))
	second.Signal(syscall.SIGTERM)
	second.Exits(0)
}
