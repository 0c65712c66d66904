// Package cli is the commands that people run against a cluster. They use the
// public client and nothing that another program could not.
package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/certs"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/httpserver"
	"github.com/lanternwatch/shardlog/internal/launch"
)

// Connection is the flags that say which cluster to call, and as whom.
type Connection struct {
	URL      []string      `env:"SHARDLOG_URL" default:"http://127.0.0.1:7400" help:"Address of the cluster. Give several to fail over."`
	Cluster  string        `env:"SHARDLOG_CLUSTER" placeholder:"FILE|DIR" help:"A cluster file, or the folder of 'up', to take the addresses and the admin token from."`
	Token    string        `env:"SHARDLOG_TOKEN" help:"Token to call with."`
	CA       string        `name:"ca" env:"SHARDLOG_CA" placeholder:"FILE" help:"The ca.crt to trust, for https. --cluster finds it by itself."`
	RetryFor time.Duration `placeholder:"DURATION" help:"How long to keep trying while the cluster is unavailable."`
	Epoch    string        `help:"After a restore or an accepted loss, the epoch to name: your word that this is no harmful replay."`

	// urlIsFlag and tokenIsFlag are set if those were on the command line, and so may not be passed over.
	urlIsFlag, tokenIsFlag bool
}

// AfterApply settles which cluster is meant. A flag outranks the environment. Of two that rank
// alike neither is chosen, since the command may drop a tenant: they must name the same cluster.
func (c *Connection) AfterApply(command *kong.Context) error {
	given := GivenFlags(command)
	c.urlIsFlag, c.tokenIsFlag = given["url"], given["token"]
	hasURL := c.urlIsFlag || !given["cluster"] && os.Getenv("SHARDLOG_URL") != ""
	if c.Cluster == "" || !hasURL {
		return nil
	}
	err := c.checkURLs()
	if err != nil && c.urlIsFlag && !given["cluster"] {
		c.Cluster = "" // Its admin token must not go to another cluster either.
		return nil
	}
	return err
}

// GivenFlags returns the names of the flags on the command line.
func GivenFlags(command *kong.Context) map[string]bool {
	given := map[string]bool{}
	for _, step := range command.Path {
		if step.Flag != nil && !step.Resolved {
			given[step.Flag.Name] = true
		}
	}
	return given
}

// checkURLs fails unless every URL is that of a node in the cluster file, or of the 'up' that runs it.
func (c Connection) checkURLs() error {
	file, err := c.file()
	if err != nil {
		return err
	}
	var manifest launch.Manifest
	text, _ := os.ReadFile(filepath.Join(filepath.Dir(c.filePath()), launch.ManifestName)) // there is none but under 'up'
	_ = json.Unmarshal(text, &manifest)
	for _, given := range c.URL {
		isGiven := func(known string) bool { return sameAddress(known, given) }
		isFront := manifest.AdminToken == file.AdminToken && isGiven(manifest.URL)
		if !isFront && !slices.ContainsFunc(file.Nodes, func(n cluster.Node) bool { return isGiven(file.URL(n.HTTP)) }) {
			return fmt.Errorf("%s is not an address of the cluster in %s: give either --url (SHARDLOG_URL) or --cluster (SHARDLOG_CLUSTER)", given, c.Cluster)
		}
	}
	return nil
}

func sameAddress(a, b string) bool {
	x, errX := url.Parse(a)
	y, errY := url.Parse(b)
	host := func(u *url.URL) string { return strings.Replace(u.Host, "localhost:", "127.0.0.1:", 1) }
	return errX == nil && errY == nil && host(x) == host(y)
}

// interactiveRetry is about as long as a person waits for a prompt.
const interactiveRetry = 5 * time.Second

// asTenant connects with the token that was given.
func (c Connection) asTenant(retryFor time.Duration) (*client.Client, error) {
	if c.Token == "" {
		return nil, errors.New("give --token, or set SHARDLOG_TOKEN; 'shardlog login' or 'shardlog tenant create' makes one")
	}
	cfg, _, err := c.config(retryFor)
	if err != nil {
		return nil, err
	}
	return client.New(cfg)
}

// asAdmin prefers the cluster file's token to SHARDLOG_TOKEN, which is usually a tenant's.
func (c Connection) asAdmin() (*client.Client, error) {
	cfg, file, err := c.config(interactiveRetry)
	if err != nil {
		return nil, err
	}
	if file != nil && !c.tokenIsFlag {
		cfg.Token = file.AdminToken
	}
	if cfg.Token == "" {
		return nil, errors.New("give --cluster, or an admin's token as --token")
	}
	return client.New(cfg)
}

func (c Connection) config(retryFor time.Duration) (client.Config, *cluster.File, error) {
	cfg := client.Config{URLs: c.URL, Token: c.Token, CAFile: c.CA, Epoch: c.Epoch, RetryFor: retryFor}
	if c.RetryFor > 0 {
		cfg.RetryFor = c.RetryFor
	}
	if c.Cluster == "" {
		return cfg, nil, nil
	}
	file, err := c.file()
	if err != nil {
		return cfg, nil, err
	}
	if dir := file.CertsDir(c.filePath()); dir != "" && c.CA == "" {
		cfg.CAFile = certs.CAPath(dir)
	}
	if !c.urlIsFlag {
		cfg.URLs, cfg.QueryURLs = file.URLsOf(cluster.Ingest), file.URLsOf(cluster.Query)
		cfg.HTTPClient = httpserver.ClientOf(file)
	}
	return cfg, file, nil
}

func (c Connection) file() (*cluster.File, error) { return cluster.Load(c.filePath()) }

// filePath finds the cluster file. It may be given as the folder of 'up', or as the manifest there.
func (c Connection) filePath() string {
	info, err := os.Stat(c.Cluster)
	if err == nil && info.IsDir() {
		return filepath.Join(c.Cluster, launch.TopologyName)
	}
	text, _ := os.ReadFile(c.Cluster) // loading it reports any error
	var manifest struct{ URL string }
	if json.Unmarshal(text, &manifest) == nil && manifest.URL != "" {
		return filepath.Join(filepath.Dir(c.Cluster), launch.TopologyName)
	}
	return c.Cluster
}
