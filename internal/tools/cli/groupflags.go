package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/alert/notify"
)

// GroupFlags give the rules in Prometheus's format what that has no keys for.
type GroupFlags struct {
	Notify  []string `sep:"none" placeholder:"TYPE=URL|NAME" help:"A target for the rules in Prometheus's format, or a named one. For pagerduty, give its routing key. May be repeated."`
	Dataset string   `help:"The dataset that the rules in Prometheus's format read, if not metrics."`
}

// complete gives the files' rules and targets what comes from the flags, and from the environment.
func (c *GroupFlags) complete(files *ruleFiles) error {
	var targets []client.Target
	for _, text := range c.Notify {
		switch kind, address, _ := strings.Cut(text, "="); {
		case text != "" && validName(text) == text && !slices.Contains(notify.Types, text):
			targets = append(targets, client.Target{Name: text})
		case !slices.Contains(notify.Types, kind) || address == "":
			return fmt.Errorf("--notify takes TYPE=URL, where TYPE is one of %s, or the name of a named target", strings.Join(notify.Types, ", "))
		case kind == notify.PagerDuty:
			targets = append(targets, client.Target{Type: kind, RoutingKey: address})
		default:
			targets = append(targets, client.Target{Type: kind, URL: address})
		}
	}
	rules := files.fromGroups()
	if len(rules) == 0 && (len(targets) > 0 || c.Dataset != "") {
		return errors.New(`--notify and --dataset are for Prometheus's alerting rules, and the files have none: write "notify" and "dataset" in each rule`)
	}
	if len(rules) > 0 && len(targets) == 0 {
		fmt.Fprintln(os.Stderr, "warning: without --notify, nobody is told when the rules in Prometheus's format fire")
	}
	for i := range rules {
		rules[i].Notify, rules[i].Dataset = slices.Clone(targets), c.Dataset
	}
	return files.expandVariables()
}
