// Package kafka tests `shardlog kafka` on real processes, against kfake, which speaks Kafka's protocol on real sockets.
package kafka

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const topic = "orders"

// A setup is a broker with a topic, and a tenant that feeds it to the dataset d.
type setup struct {
	*testing.T
	cluster *harness.Cluster
	broker  *kfake.Cluster
	api     *client.Client
	// token can do nothing but send, and owner is api's.
	token, owner string
	producer     *kgo.Client
}

func (s *setup) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func tenantOf(t *testing.T) string {
	return strings.ToLower(t.Name()[strings.LastIndex(t.Name(), "/")+1:])
}

func newSetup(t *testing.T, c *harness.Cluster, partitions int32, options ...kfake.Opt) *setup {
	s := &setup{T: t, cluster: c, owner: c.Tenant(tenantOf(t))}
	s.api = c.Client(s.owner)
	token, err := c.Admin().CreateToken(t.Context(), tenantOf(t), "ingest")
	s.must(err)
	s.token = token.Token
	s.startBroker(partitions, options...)
	return s
}

func (s *setup) startBroker(partitions int32, options ...kfake.Opt) {
	var err error
	s.broker, err = kfake.NewCluster(append(options, kfake.SeedTopics(partitions, topic), kfake.GroupMinSessionTimeout(time.Second))...)
	s.must(err)
	s.Cleanup(s.broker.Close)
	s.producer = s.connect()
}

func (s *setup) connect(options ...kgo.Opt) *kgo.Client {
	kafka, err := kgo.NewClient(append(options,
		kgo.SeedBrokers(s.broker.ListenAddrs()...), kgo.DefaultProduceTopic(topic), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.MetadataMinAge(100*time.Millisecond))...)
	s.must(err)
	s.Cleanup(kafka.Close)
	return kafka
}

func (s *setup) feed(flags ...string) *harness.Command {
	return s.cluster.Run(s, s.token, append([]string{
		"kafka", "d", "--brokers", strings.Join(s.broker.ListenAddrs(), ","), "--topic", topic, "--session-timeout", "3s", "--linger", "50ms",
	}, flags...)...)
}

func (s *setup) produce(partition int32, values ...string) {
	s.Helper()
	var records []*kgo.Record
	for _, value := range values {
		records = append(records, &kgo.Record{Partition: partition, Value: []byte(value)})
	}
	s.must(s.producer.ProduceSync(s.Context(), records...).FirstErr())
}

func numbered(from, to int) (values []string) {
	for n := from; n < to; n++ {
		values = append(values, fmt.Sprintf(`{"n": %d}`, n))
	}
	return values
}

func (s *setup) rows(sql string) (string, error) {
	answer, err := s.api.Query(s.Context(), client.Query{SQL: sql, AllowMisspeltFields: true})
	if err != nil {
		return "", err
	}
	return fmt.Sprint(answer.Rows), nil
}

func (s *setup) awaitRows(sql, want string) {
	s.Helper()
	harness.Eventually(s, sql, func() error {
		got, err := s.rows(sql)
		if err == nil && got != want {
			err = fmt.Errorf("got %.2000s, want %.2000s", got, want)
		}
		return err
	})
}

func (s *setup) awaitOffset(partition int32, next uint64) {
	s.Helper()
	harness.Eventually(s, "the offset is saved", func() error {
		at, err := s.api.Source(s.Context(), "d", fmt.Sprintf("kafka/%s/%d", topic, partition))
		if err == nil && at.Next != next {
			err = fmt.Errorf("partition %d is at %d, not %d", partition, at.Next, next)
		}
		return err
	})
}
