package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// The files in one machine's folder.
const (
	speedsFile  = "speeds.json"
	samplesFile = "samples.json.gz"
)

// A sample is one reading of a machine. Counters run from some earlier time, so only their changes mean anything.
type sample struct {
	At        float64              `json:"at"` // in Unix time
	Machine   machine              `json:"machine"`
	Processes map[string]processes `json:"processes"` // by role, or else by the program's name
	// Ready is set once every node of the machine has said so.
	Ready bool `json:"ready,omitempty"`
	// Nodes is by role, and only in some samples.
	Nodes map[string]node `json:"nodes,omitempty"`
}

// machine has the kernel's counters. Times are in seconds, and those of processors are added up over them.
type machine struct {
	Cores                                          int
	User, System, Interrupts, Stolen, IOWait, Idle float64
	CPUPressure, IOPressure, MemoryPressure        float64 // the time for which some task waited
	DiskRead, DiskWritten, DiskBusy                float64
	Sent, Received, PacketsSent, Resent, Switches  float64
	MemoryAvailable, DiskFree                      float64 // levels, not counters
}

func (m machine) coreTime() float64 { return m.working() + m.Stolen + m.IOWait + m.Idle }
func (m machine) working() float64  { return m.User + m.System + m.Interrupts }

// processes adds up those of one name, ended ones included.
type processes struct {
	User, System float64
	RunQueue     float64 // the time for which their threads were ready, and had no processor
	Resident     float64 // a level
}

func (p processes) cpu() float64 { return p.User + p.System }

// node is what a process tells of itself.
type node struct {
	// Metrics is by name and labels. It leaves out the series that are zero.
	Metrics map[string]float64 `json:"metrics,omitempty"`
	// Stacks counts the goroutines by their functions from the outermost, joined with semicolons.
	Stacks map[string]int `json:"stacks,omitempty"`
}

// A record is all that one machine measured.
type record struct {
	name    string
	speeds  *speeds // nil if they were not measured
	samples []sample
}

// readRecord reads a machine's folder. Its sampler may still be running.
func readRecord(dir string) (*record, error) {
	r := &record{name: filepath.Base(dir)}
	if text, err := os.ReadFile(filepath.Join(dir, speedsFile)); err == nil {
		if err := json.Unmarshal(text, &r.speeds); err != nil {
			return nil, fmt.Errorf("%s: %w", dir, err)
		}
	}
	file, err := os.Open(filepath.Join(dir, samplesFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	for decoder := json.NewDecoder(text); ; {
		var s sample
		switch err := decoder.Decode(&s); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return r, nil
		case err != nil:
			return nil, fmt.Errorf("%s: %w", dir, err)
		}
		r.samples = append(r.samples, s)
	}
}
