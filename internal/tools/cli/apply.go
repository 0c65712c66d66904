package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/aymanbagabas/go-udiff"
)

// Apply is `shardlog apply`.
type Apply struct {
	Connection
	Dir          string `arg:"" help:"A folder of YAML files, or one file."`
	DryRun       bool   `xor:"export" help:"Check everything, and print what would be done. It changes nothing."`
	Prune        bool   `xor:"prune" help:"Also delete the rules, targets and dashboards that the files lack, of each kind that they have a key for. It never deletes a dataset or an event."`
	ExpireEvents bool   `help:"Allow a new retention to delete events at once, for good."`
	Export       bool   `xor:"export,prune" help:"Write what the tenant has now to the folder, which must have no YAML files. Placeholders stand for secrets."`
	GroupFlags
}

// Help is the longer text of --help.
func (*Apply) Help() string {
	return `It checks everything before it changes anything, and prints each change as a diff. docs/reference/apply.md has more.

    shardlog apply monitoring --export     # to begin from what is there
    shardlog apply monitoring --dry-run
    shardlog apply monitoring --prune

A file may have any of these keys:

    datasets:
      - {name: requests, retention: 30d}
    targets:
      - {name: oncall, type: pagerduty, routing_key: "${PD_KEY}"}
    rules:
      - {name: errors, sql: "SELECT …", notify: [oncall]}
    dashboards:
      - {name: shop, panels: [{title: Requests, kind: chart, search: {dataset: requests}}]}`
}

// Run changes nothing unless all of the checks pass.
func (c *Apply) Run(ctx context.Context) error {
	api, err := c.asTenant(time.Minute)
	if err != nil {
		return err
	}
	if c.Export {
		return exportFolder(ctx, api, c.Dir)
	}
	files, err := readFolder(c.Dir)
	if err != nil {
		return err
	}
	if err := c.complete(files); err != nil {
		return err
	}
	p := &plan{api: api, files: files, prune: c.Prune, mayExpire: c.ExpireEvents}
	if err := p.check(ctx); err != nil {
		return fmt.Errorf("nothing was changed:\n%w", err)
	}
	p.printWarnings()
	return errors.Join(append(files.refusals(), p.carryOut(ctx, os.Stdout, c.DryRun))...)
}

// A step is one change of one thing. before and after are YAML without secrets, and are empty if it does not exist then.
type step struct {
	subject       string
	before, after string
	// do is nil if nothing changes.
	do func(context.Context) error
	// recheck is set if a check had to wait for the datasets' new settings.
	recheck  func(context.Context) error
	warnings []string
}

// urlPath matches a target's URL in a diff, with all that follows its host.
var urlPath = regexp.MustCompile(`(?m)^([-+ ]+url: ["']?\w+://[^/?#\s]*)[/?#].*$`)

// print can hide URLs' paths. The cluster takes only a long part of one for a secret, and a diff often ends up in a build's log.
func (s *step) print(w io.Writer, dryRun, hidePaths bool) {
	verb := "updated"
	if s.before == "" {
		verb = "created"
	} else if s.after == "" {
		verb = "deleted"
	}
	if dryRun {
		verb = "would be " + verb
	}
	fmt.Fprintln(w, s.subject, verb)
	diff := udiff.Unified("", "", s.before, s.after)
	if hidePaths {
		diff = urlPath.ReplaceAllString(diff, "$1/…")
	}
	for i, line := range strings.SplitAfter(diff, "\n") {
		if isHeader := i < 3; !isHeader && line != "" {
			fmt.Fprint(w, "  ", line)
		}
	}
}

func (p *plan) printWarnings() {
	for _, s := range p.steps() {
		for _, warning := range s.warnings {
			fmt.Fprintf(os.Stderr, "warning: %s: %s\n", s.subject, warning)
		}
		s.warnings = nil
	}
	for _, note := range p.notes {
		fmt.Fprintln(os.Stderr, "warning:", note)
	}
	p.notes = nil
}

// carryOut takes the steps in order, and stops at the first that fails.
func (p *plan) carryOut(ctx context.Context, w io.Writer, dryRun bool) error {
	changes := 0
	take := func(steps []*step) error {
		for _, s := range steps {
			if s.do == nil {
				continue
			}
			if !dryRun {
				if err := s.do(ctx); err != nil {
					return fmt.Errorf("%s: %w\nOnly the changes above are known to have been made. Run the command again for the rest", s.subject, err)
				}
			}
			s.print(w, dryRun, p.files.hasSecretURLs)
			changes++
		}
		return nil
	}
	if err := take(p.opening); err != nil {
		return err
	}
	var failures []error
	for _, s := range p.steps() {
		if s.recheck != nil && dryRun {
			s.warnings = append(s.warnings, "it can be checked in full only once the datasets have their new settings")
		} else if s.recheck != nil {
			failures = append(failures, about(s.subject, s.recheck(ctx)))
		}
	}
	p.printWarnings()
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("only the settings above were changed, since these fail with them:\n%w", err)
	}
	if err := take(p.steps()[len(p.opening):]); err != nil {
		return err
	}
	if changes == 0 {
		fmt.Fprintln(w, "no changes")
	}
	return nil
}

// about says what an error is about, if there is one.
func about(subject string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", subject, err)
}
