package kafka

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestFeed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--query", "1")
	// They mostly wait, so they run together however few tests may.
	var all sync.WaitGroup
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"unparsed": testUnparsed, "backlog": testBacklog, "gaps": testGaps, "unread": testGapInAnUnreadPartition, "anew": testTopicMadeAnew,
		"truncated": testTruncatedLog, "dropped": testDrop, "back": testOffsetGoesBack, "open": testOpenTransaction,
		"groups": testGroups, "secure": testTLSAndSASL, "grown": testNewPartitions, "recovered": testGapOfARecovery,
		"epochless": testBrokerThatChecksNoEpochs, "unlisted": testOffsetsThatCannotBeListed, "names": testNamesThatFillTheirQuota,
		"restored": restoredKafka(false, false), "beneath": restoredKafka(true, false), "aborted": restoredKafka(false, true),
		"slow": testSlowReads, "outage": testOutageAtTheStart, "compacted": testLastSavedMessageCompactedAway,
		"siblings": testSiblingsOfARefusedEvent, "small": testSmallValueBytes,
	} {
		all.Go(func() { t.Run(name, func(t *testing.T) { test(t, c) }) })
	}
	all.Wait()
}

const countAndSum = "SELECT count(*), sum(n) FROM d"

func stopCleanly(feeder *harness.Command) {
	feeder.Signal(syscall.SIGTERM)
	feeder.Exits(0)
}

func fails(feeder *harness.Command, pattern string) {
	feeder.Exits(1)
	feeder.Says(pattern)
}

func testUnparsed(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	_, err := c.Admin().PutTenant(t.Context(), tenantOf(t), client.Limits{"value_bytes": 2000})
	s.must(err)
	// A node may take a second to learn of it.
	long := fmt.Sprintf(`{"n": 1000, "text": %q}`, strings.Repeat("x", 5000))
	harness.Eventually(t, "the limit holds", func() error {
		if _, err := s.api.Send(t.Context(), "probe", client.Batch{Body: []byte(long)}); err == nil {
			return errors.New("it does not")
		}
		return nil
	})
	s.produce(0, slices.Concat(numbered(0, 10), []string{`{"n": `, long}, numbered(10, 20))...)
	s.feed()
	s.awaitRows(countAndSum, "[[22 190]]")
	s.awaitRows(`SELECT "kafka.offset", left(body, 6), "shardlog.error" LIKE '%value_bytes%', "shardlog.cut_bytes" > 0 FROM d WHERE n IS NULL ORDER BY 1`,
		`[[10 {"n": false <nil>] [11 {"n":  true true]]`)
}

// CON6
func testNamesThatFillTheirQuota(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	const limit = 10_000
	var messages []string
	for first := 0; first < limit-1000; first += 1000 {
		messages = append(messages, withNames(first, 1000))
	}
	messages = append(messages, withNames(limit-1000, 995))
	for n := limit - 5; n < limit+2; n++ {
		messages = append(messages, withNames(n, 1))
	}
	s.produce(0, slices.Concat(numbered(0, 5), messages, numbered(5, 10))...)
	s.feed()
	s.awaitRows(`SELECT count(*), sum(n), count("shardlog.error") > 0 FROM d`, "[[27 45 true]]")
}

func withNames(first, count int) string {
	var members []string
	for n := range count {
		members = append(members, fmt.Sprintf(`"u%d": 1`, first+n))
	}
	return "{" + strings.Join(members, ",") + "}"
}

// The backlog is larger than an inbox, so its partition is paused and resumed.
func testBacklog(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	line := strings.Repeat("x", 20_000)
	s.produce(0, slices.Repeat([]string{line}, 1000)...)
	s.feed("--format", "lines")
	s.awaitRows("SELECT count(*), sum(length(body)) FROM d", "[[1000 20000000]]")
}

func testGaps(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.produce(0, numbered(0, 10)...)
	s.must(s.broker.DeleteRecords(topic, 0, 5)) // before the feed began, so it is no gap
	feeder := s.feed()
	s.awaitRows(countAndSum, "[[5 35]]")

	feeder.Signal(syscall.SIGKILL)
	feeder.Exits(-1)
	s.produce(0, numbered(10, 20)...)
	s.must(s.broker.DeleteRecords(topic, 0, 15))
	fails(s.feed(), "partition 0: Kafka has dropped offsets 10 to 14.*--accept-gap")
	s.awaitRows(countAndSum, "[[5 35]]")
	s.feed("--accept-gap").Says("WARN.*10 to 14")
	s.awaitRows(countAndSum, "[[10 120]]")
}

func testGapInAnUnreadPartition(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	feeder := s.feed()
	feeder.Says("took partitions")
	stopCleanly(feeder)
	s.produce(0, numbered(0, 10)...)
	s.must(s.broker.DeleteRecords(topic, 0, 4))
	fails(s.feed(), "dropped offsets 0 to 3")
}

// A recovery that keeps later batches and not earlier ones leaves a source that does not begin at 0.
func testGapOfARecovery(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.produce(0, numbered(0, 10)...)
	metadata := fmt.Sprintf("%x -1 0", s.broker.TopicInfo(topic).TopicID)
	_, err := s.api.SendSource(t.Context(), "d", "kafka/orders/0", client.SourceBatch{From: 4, To: 5, Body: []byte(`{"n": 4}`), Metadata: metadata})
	s.must(err)
	fails(s.feed(), "given up some of its messages below offset 4.*--accept-gap")
	feeder := s.feed("--accept-gap")
	s.awaitRows(countAndSum, "[[6 39]]")
	stopCleanly(feeder)
	s.produce(0, numbered(10, 11)...)
	s.feed()
	s.awaitRows(countAndSum, "[[7 49]]")
}

func testTopicMadeAnew(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.produce(0, numbered(0, 10)...)
	feeder := s.feed()
	s.awaitRows(countAndSum, "[[10 45]]")
	s.must(s.broker.DeleteTopic(topic))
	s.must(s.broker.CreateTopic(topic, 1, nil))
	s.producer = s.connect()
	s.produce(0, numbered(100, 120)...)
	fails(feeder, "made anew.*--source")
	fails(s.feed(), "made anew.*--source")
	s.awaitRows(countAndSum, "[[10 45]]")
	s.feed("--source", "second")
	s.awaitRows(countAndSum, "[[30 2235]]")
}

// After an unclean election, other messages have the offsets of some that are saved.
func testTruncatedLog(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.produce(0, numbered(0, 10)...)
	feeder := s.feed()
	s.awaitRows(countAndSum, "[[10 45]]")
	stopCleanly(feeder)
	s.produce(0, numbered(10, 20)...)
	s.broker.ShufflePartitionLeaders()
	s.broker.ControlKey(kmsg.OffsetForLeaderEpoch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		s.broker.KeepControl()
		reply := request.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
		reply.Topics = []kmsg.OffsetForLeaderEpochResponseTopic{{Topic: topic, Partitions: []kmsg.OffsetForLeaderEpochResponseTopicPartition{{EndOffset: 7}}}}
		return reply, nil, true
	})
	fails(s.feed(), "Kafka has lost messages.*--accept-gap")
	s.awaitRows(countAndSum, "[[10 45]]")
	s.feed("--accept-gap")
	s.awaitRows(countAndSum, "[[20 190]]")
}

func without(request kmsg.Key) kfake.Opt {
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(request.Int16(), -1)
	return kfake.MaxVersions(versions)
}

// NM7. Such a broker may still give its messages epochs.
func testBrokerThatChecksNoEpochs(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1, without(kmsg.OffsetForLeaderEpoch))
	s.produce(0, numbered(0, 10)...)
	feeder := s.feed()
	s.awaitOffset(0, 10)
	stopCleanly(feeder)
	s.produce(0, numbered(10, 20)...)
	s.feed()
	s.awaitRows(countAndSum, "[[20 190]]")
}

func testOffsetsThatCannotBeListed(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1, without(kmsg.ListOffsets))
	fails(s.feed(), "no broker lists the offsets.*broker is too old")
}

func testDrop(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.produce(0, numbered(0, 10)...)
	feeder := s.feed()
	s.awaitRows(countAndSum, "[[10 45]]")
	s.must(s.api.DropDataset(t.Context(), "d"))
	s.produce(0, numbered(10, 20)...)
	fails(feeder, "has been dropped")
	s.feed()
	s.awaitRows(countAndSum, "[[20 190]]")
}

// As after a restore, and with no new message to show it.
func testOffsetGoesBack(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.produce(0, numbered(0, 10)...)
	s.feed()
	s.awaitRows(countAndSum, "[[10 45]]")
	s.must(s.api.ForgetSource(t.Context(), "d", "kafka/orders/0"))
	s.awaitRows(countAndSum, "[[20 90]]")
}

func testOpenTransaction(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.produce(0, numbered(0, 10)...)
	s.producer = s.connect(kgo.TransactionalID("open"), kgo.TransactionTimeout(2*harness.Patience))
	s.must(s.producer.BeginTransaction())
	s.produce(0, numbered(10, 13)...)
	address := s.feed("--metrics", "127.0.0.1:0").Says(`serving metrics" address=(\S+)`)
	awaitMetric := func(line string) {
		harness.Eventually(t, line, func() error {
			reply, err := http.Get("http://" + address + "/metrics")
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			if page, _ := io.ReadAll(reply.Body); !strings.Contains(string(page), line+"\n") {
				return errors.New(string(page))
			}
			return nil
		})
	}
	awaitMetric(`shardlog_kafka_lag_offsets{partition="0",topic="orders"} 3`)
	s.awaitRows(countAndSum, "[[10 45]]")
	s.must(s.producer.EndTransaction(t.Context(), kgo.TryCommit))
	awaitMetric(`shardlog_kafka_lag_offsets{partition="0",topic="orders"} 0`)
	s.awaitRows(countAndSum, "[[13 78]]")
}

// Two tenants feed one topic to datasets of one name. In one group, each would get half.
func testGroups(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 2)
	s.produce(0, numbered(0, 5)...)
	s.produce(1, numbered(5, 10)...)
	group := s.feed("--session-timeout", "2m").Says(`group=(\S+)`)
	s.awaitRows(countAndSum, "[[10 45]]")
	other := *s
	other.token = c.Tenant("groups2")
	other.api = c.Client(other.token)
	fails(other.feed("--group", group), "has consumers that feed something else")
	other.feed()
	other.awaitRows(countAndSum, "[[10 45]]")
	harness.Eventually(t, "Kafka's tools see the offsets", func() error {
		offsets, err := kadm.NewClient(s.producer).FetchOffsets(t.Context(), group)
		if o, _ := offsets.Lookup(topic, 1); err == nil && o.At != 5 {
			err = fmt.Errorf("they see %v", offsets)
		}
		return err
	})
}

func testNewPartitions(t *testing.T, c *harness.Cluster) {
	s := newSetup(t, c, 1)
	s.feed().Says("took partitions")
	_, err := kadm.NewClient(s.producer).UpdatePartitions(t.Context(), 2, topic)
	s.must(err)
	s.producer = s.connect()
	s.produce(1, numbered(0, 10)...)
	s.awaitRows(countAndSum, "[[10 45]]")
}

func testTLSAndSASL(t *testing.T, c *harness.Cluster) {
	dir := t.TempDir()
	if _, err := certs.Issue(dir, map[string][]string{"broker": {"127.0.0.1"}}, time.Now()); err != nil {
		t.Fatal(err)
	}
	cert, key := filepath.Join(dir, "broker.crt"), filepath.Join(dir, "broker.key")
	identity, err := tls.LoadX509KeyPair(cert, key)
	trust, errTrust := certs.Trust(dir)
	if err := errors.Join(err, errTrust); err != nil {
		t.Fatal(err)
	}
	s := newSetup(t, c, 1, kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "me", "secret"), kfake.Superuser("PLAIN", "plain", "secret"),
		kfake.TLS(&tls.Config{Certificates: []tls.Certificate{identity}, ClientCAs: trust.RootCAs, ClientAuth: tls.RequireAndVerifyClientCert}))
	s.producer = s.connect(kgo.SASL(scram.Auth{User: "me", Pass: "secret"}.AsSha512Mechanism()),
		kgo.DialTLSConfig(&tls.Config{RootCAs: trust.RootCAs, Certificates: []tls.Certificate{identity}}))
	signIn := func(flags string) *harness.Command {
		return s.feed(append([]string{"--kafka-ca", certs.CAPath(dir), "--kafka-cert", cert, "--kafka-key", key}, strings.Fields(flags)...)...)
	}
	untrusting := s.feed("--kafka-tls")
	wrong := signIn("--sasl scram-sha-512 --sasl-user me --sasl-password wrong")
	for i, flags := range []string{"--sasl scram-sha-512 --sasl-user me", "--sasl plain --sasl-user plain"} {
		s.produce(0, `{"n": 1}`)
		feeder := signIn(flags + " --sasl-password secret")
		s.awaitRows(countAndSum, fmt.Sprintf("[[%d %[1]d]]", i+1))
		stopCleanly(feeder)
	}
	fails(untrusting, "unknown authority.*--kafka-ca")
	fails(wrong, "SASL")
}
