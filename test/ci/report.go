//go:build linux

package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// report prints the lanes' output as it comes, and sums the run up. Any goroutine may use it.
type report struct {
	began time.Time

	mu              sync.Mutex
	to              io.Writer
	speaker         *output // whose heading was printed last
	lanes, packages []cost
	failures        []string
}

func newReport(to io.Writer) *report { return &report{to: to, began: time.Now()} }

func (r *report) elapsed() time.Duration { return time.Since(r.began).Round(time.Second) }

// output passes on what a step prints, in whole lines and unchanged, so that tools can still read go test's verdicts.
type output struct {
	report  *report
	heading string
	partial []byte
	failed  []string // go test's lines that name a failed test or package
	reason  reason
}

func (r *report) stepBegan(lane string, s step) *output {
	o := &output{report: r, heading: fmt.Sprintf("%s: %v", lane, s)}
	o.print(nil)
	return o
}

var failedLine = regexp.MustCompile(`(?m)^(?:--- FAIL: |FAIL\t)(\S+)`)

func (o *output) Write(text []byte) (int, error) {
	o.partial = append(o.partial, text...)
	if whole := bytes.LastIndexByte(o.partial, '\n') + 1; whole > 0 {
		for _, match := range failedLine.FindAllSubmatch(o.partial[:whole], -1) {
			o.failed = append(o.failed, string(match[1]))
		}
		for line := range bytes.Lines(o.partial[:whole]) {
			o.reason.note(string(line))
		}
		o.print(o.partial[:whole])
		o.partial = o.partial[whole:]
	}
	return len(text), nil
}

func (o *output) print(lines []byte) {
	r := o.report
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.speaker != o {
		r.speaker = o
		fmt.Fprintf(r.to, "== %v %s\n", r.elapsed(), o.heading)
	}
	r.to.Write(lines)
}

// end takes the step's outcome.
func (o *output) end(err error) {
	if len(o.partial) > 0 {
		fmt.Fprintln(o)
	}
	if err == nil {
		return
	}
	fmt.Fprintln(o, "this step failed:", err)
	lines := slices.Concat([]string{o.heading}, o.failed, o.reason.lines())
	r := o.report
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, strings.Join(lines, "\n    "))
}

func (r *report) laneEnded(lane string, whole cost, packages []cost) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lanes = append(r.lanes, whole)
	for _, c := range packages {
		c.Name += ", in " + lane
		r.packages = append(r.packages, c)
	}
}

const slowestShown = 25

// summarize reports whether every step passed.
func (r *report) summarize() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.printSlowest("the slowest packages", r.packages)
	r.printSlowest("the lanes", r.lanes)
	if len(r.failures) > 0 {
		fmt.Fprintf(r.to, "\n== FAILED after %v:\n  %s\n", r.elapsed(), strings.Join(r.failures, "\n  "))
		return false
	}
	fmt.Fprintf(r.to, "\n== passed in %v\n", r.elapsed())
	return true
}

func (r *report) printSlowest(title string, costs []cost) {
	slices.SortFunc(costs, func(a, b cost) int { return cmp.Compare(b.Wall, a.Wall) })
	fmt.Fprintf(r.to, "\n== %s\n%7s %7s\n", title, "wall", "CPU")
	for _, c := range costs[:min(len(costs), slowestShown)] {
		fmt.Fprintf(r.to, "%6.0fs %6.0fs  %s\n", c.Wall.Seconds(), c.CPU.Seconds(), c.Name)
	}
}
