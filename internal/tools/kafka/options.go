package kafka

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

// Options are the flags of `shardlog kafka`.
type Options struct {
	Brokers        []string      `required:"" placeholder:"HOST:PORT" help:"Some of Kafka's brokers."`
	Topic          string        `required:"" help:"The topic to read."`
	Format         string        `short:"f" enum:"json,lines,otlp-logs,otlp-traces" default:"json" help:"What a message holds: json, lines (the body of one event), otlp-logs or otlp-traces."`
	Source         string        `placeholder:"NAME" help:"The name under which the dataset keeps the offsets, by default the topic's. A new name reads the topic from its start."`
	Group          string        `placeholder:"NAME" help:"The consumer group. By default shardlog-DATASET-ID, with an id that the dataset keeps."`
	AcceptGap      bool          `help:"Go on past messages that can no longer be read, with a warning, instead of failing."`
	Linger         time.Duration `default:"500ms" help:"How long messages may wait for others to share their batch."`
	SessionTimeout time.Duration `default:"10s" help:"How long the partitions of a process that has died wait before the others take them."`

	KafkaTLS     bool   `name:"kafka-tls" help:"Use TLS to the brokers. The next two flags imply it."`
	KafkaCA      string `name:"kafka-ca" placeholder:"FILE" help:"The certificate authority to trust for the brokers, in place of the system's."`
	KafkaCert    string `and:"certificate" placeholder:"FILE" help:"A client certificate to show to the brokers."`
	KafkaKey     string `and:"certificate" placeholder:"FILE" help:"Its private key."`
	SASL         string `name:"sasl" enum:"none,plain,scram-sha-256,scram-sha-512" default:"none" help:"How to sign in to the brokers: plain, scram-sha-256 or scram-sha-512."`
	SASLUser     string `name:"sasl-user" env:"SHARDLOG_SASL_USER" placeholder:"NAME" help:"The user for --sasl."`
	SASLPassword string `name:"sasl-password" env:"SHARDLOG_SASL_PASSWORD" placeholder:"SECRET" help:"The password for --sasl."`
}

// connection returns what every client of the brokers needs.
func (o Options) connection() ([]kgo.Opt, error) {
	options := []kgo.Opt{
		kgo.SeedBrokers(o.Brokers...), kgo.ClientID("shardlog"),
		kgo.MetadataMinAge(time.Second), kgo.MetadataMaxAge(2 * checkEvery), // the latter finds new partitions
	}
	if o.KafkaTLS || o.KafkaCA != "" || o.KafkaCert != "" {
		config, err := o.tlsConfig()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	mechanism := map[string]sasl.Mechanism{
		"plain":         plain.Auth{User: o.SASLUser, Pass: o.SASLPassword}.AsMechanism(),
		"scram-sha-256": scram.Auth{User: o.SASLUser, Pass: o.SASLPassword}.AsSha256Mechanism(),
		"scram-sha-512": scram.Auth{User: o.SASLUser, Pass: o.SASLPassword}.AsSha512Mechanism(),
	}[o.SASL]
	if (mechanism != nil) != (o.SASLUser != "") || mechanism != nil && o.SASLPassword == "" {
		return nil, errors.New("--sasl, --sasl-user and SHARDLOG_SASL_PASSWORD go together")
	}
	if mechanism != nil {
		options = append(options, kgo.SASL(mechanism))
	}
	return options, nil
}

func (o Options) tlsConfig() (*tls.Config, error) {
	config := new(tls.Config)
	if o.KafkaCA != "" {
		pem, err := os.ReadFile(o.KafkaCA)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s has no certificate in PEM", o.KafkaCA)
		}
	}
	if o.KafkaCert != "" {
		certificate, err := tls.LoadX509KeyPair(o.KafkaCert, o.KafkaKey)
		if err != nil {
			return nil, fmt.Errorf("--kafka-cert and --kafka-key: %w", err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}
