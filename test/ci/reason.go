//go:build linux

package main

import (
	"fmt"
	"regexp"
	"strings"
)

// A reason is the few lines of a step's output that say why it failed. The summary repeats
// them, since a CI service may keep only the end of a long run's output.
type reason struct {
	telling, last []string
	// following is how many more lines belong to the latest complaint.
	following int
}

const (
	maxReasonLines    = 24
	linesPerComplaint = 4
	lastLinesKept     = 8
)

// complaint matches the line with which go test, the runtime or the checker begins to say what is wrong.
var complaint = regexp.MustCompile(`^\s*(--- FAIL: |panic: |fatal error: |WARNING: DATA RACE|VIOLATED )`)

func (r *reason) note(line string) {
	if strings.TrimSpace(line) == "" {
		return
	}
	if complaint.MatchString(line) {
		r.following = linesPerComplaint
	}
	// The bar keeps tools from counting go test's verdicts twice.
	line = fmt.Sprintf("| %.400s", strings.TrimSpace(line))
	if r.following > 0 && len(r.telling) < maxReasonLines {
		r.telling, r.following = append(r.telling, line), r.following-1
	}
	r.last = append(r.last[max(0, len(r.last)+1-lastLinesKept):], line)
}

// lines returns the first complaints, or the end of an output that has none.
func (r *reason) lines() []string {
	if len(r.telling) > 0 {
		return r.telling
	}
	return r.last
}
