// Command kafka compares the CPU that a cluster spends on events from `shardlog kafka` with that on the same events from
// producers of keyed NDJSON, one for each partition. Each run has a new cluster, and checks its count.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/client"
)

var (
	binary     = flag.String("binary", "shardlog", "the build to run")
	cores      = flag.String("cores", "", "the cluster's cores, as taskset takes them")
	ownCores   = flag.String("own-cores", "", "those of the producers, the broker and the feeder")
	rate       = flag.Int("rate", 50_000, "events a second")
	partitions = flag.Int("partitions", 20, "partitions of the topic, or producers")
	duration   = flag.Duration("duration", 20*time.Second, "how long each run sends")
	repeats    = flag.Int("repeats", 3, "runs of each kind, in turn")
)

const (
	name = "events"
	// leastProducers is how many each tenant of the standard load has.
	leastProducers = 20
)

func main() {
	flag.Parse()
	var err error
	if *ownCores != "" {
		err = cluster.PinSelf(*ownCores)
	}
	for i := 0; i < 2**repeats && err == nil; i++ {
		err = run(context.Background(), i%2 == 1)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, throughKafka bool) error {
	dir, err := os.MkdirTemp("", "bench-kafka")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, stop, err := cluster.Start(ctx, cluster.Options{Binary: *binary, Dir: dir, Cores: *cores})
	if err != nil {
		return err
	}
	defer stop()
	ingest := c.Find("ingest")[0].HTTP
	config := client.Config{URLs: []string{ingest}, QueryURLs: []string{c.Find("query")[0].HTTP}, Token: c.AdminToken}
	admin, err := client.New(config)
	if err != nil {
		return err
	}
	_, err = admin.PutTenant(ctx, name, nil)
	token, errToken := admin.CreateToken(ctx, name, "ingest", "query")
	config.Token = token.Token
	api, errClient := client.New(config)
	if err := errors.Join(err, errToken, errClient); err != nil {
		return err
	}

	// As in the standard load, a producer sends once a second, or at 5,000 events.
	way, every := "NDJSON", min(time.Second, time.Second*time.Duration(5000**partitions)/time.Duration(*rate))
	send := func(_ int, text []byte) error {
		_, err := api.Send(ctx, name, client.Batch{Body: text})
		return err
	}
	feederCPU := func() time.Duration { return 0 }
	if throughKafka {
		way, every = "Kafka", 50*time.Millisecond
		send, feederCPU, err = startFeed(ctx, dir, ingest, token.Token)
		if err != nil {
			return err
		}
		defer feederCPU()
	}
	meter := cluster.NewMeter(cluster.NewClient(c))
	before := meter.Read(ctx)
	sent, err := produce(every, send)
	for saved, ended := "", time.Now(); err == nil && saved != fmt.Sprint(sent); time.Sleep(100 * time.Millisecond) {
		if answer, failure := api.Query(ctx, client.Query{SQL: "SELECT count(*) FROM " + name}); failure == nil {
			saved = fmt.Sprint(answer.Rows[0][0])
		}
		if time.Since(ended) > time.Minute {
			err = fmt.Errorf("%d events were sent, and %s are saved", sent, saved)
		}
	}
	after, total := meter.Read(ctx), 0.0
	fmt.Printf("%-7s µs an event:", way)
	for _, role := range []string{"ingest", "log", "blob"} {
		micros := 1e6 * (after.Roles[role].CPUSeconds - before.Roles[role].CPUSeconds) / float64(sent)
		total += micros
		fmt.Printf(" %s %.2f,", role, micros)
	}
	fmt.Printf(" together %.2f; feeder %.2f\n", total, float64(feederCPU().Microseconds())/float64(sent))
	return err
}

// startFeed runs a broker and a feeder. stop returns the feeder's CPU time.
func startFeed(ctx context.Context, dir, url, token string) (send func(int, []byte) error, stop func() time.Duration, err error) {
	broker, err := kfake.NewCluster(kfake.SeedTopics(int32(*partitions), name))
	if err != nil {
		return nil, nil, err
	}
	producer, err := kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0))
	if err != nil {
		return nil, nil, err
	}
	feeder := cluster.Pinned(*ownCores, *binary, "kafka", name, "--topic", name, "--brokers", strings.Join(broker.ListenAddrs(), ","), "--url", url, "--token", token)
	logPath := filepath.Join(dir, "kafka.log")
	stopFeeder, err := cluster.Background(ctx, feeder, logPath, func() bool {
		said, _ := os.ReadFile(logPath)
		return bytes.Contains(said, []byte("took partitions"))
	})
	send = func(partition int, text []byte) error {
		var records []*kgo.Record
		for line := range bytes.Lines(text) {
			records = append(records, &kgo.Record{Topic: name, Partition: int32(partition), Value: line})
		}
		return producer.ProduceSync(ctx, records...).FirstErr()
	}
	return send, sync.OnceValue(func() time.Duration {
		stopFeeder()
		producer.Close()
		broker.Close()
		return feeder.ProcessState.UserTime() + feeder.ProcessState.SystemTime()
	}), err
}

// produce sends the standard load's events, with the producers spread evenly over a period.
func produce(every time.Duration, send func(producer int, text []byte) error) (events int, err error) {
	tenant, began := workload.Whale(1, float64(*rate)), time.Now()
	rows, rounds := max(int(float64(*rate)*every.Seconds())/(*partitions), 1), int(*duration/every)
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return 0, err
	}
	defer decoder.Close()
	var producers errgroup.Group
	for p := range *partitions {
		producers.Go(func() error {
			var encoder workload.Encoder
			for round := range rounds {
				due := began.Add(every*time.Duration(round) + every*time.Duration(p)/time.Duration(*partitions))
				time.Sleep(time.Until(due))
				batch := workload.Batch{Tenant: tenant, Seq: uint32(round**partitions + p), Producer: p % leastProducers, Rows: rows, Start: due.Add(-every).UnixMilli(), End: due.UnixMilli()}
				packed, _ := encoder.Encode(nil, &batch)
				text, err := decoder.DecodeAll(packed, nil)
				if err == nil {
					err = send(p, text)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return rows * rounds * *partitions, producers.Wait()
}
