package report

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The kinds of disturbance, and what their Target is.
const (
	Kill        = "kill"         // a role, a node's name, or "all-" and a role
	KillCold    = "kill-cold"    // likewise, and the cluster's files leave the page cache
	Pause       = "pause"        // likewise
	Mark        = "mark"         // a label for a fault that something else injects
	Burst       = "burst"        // the rank of the tenant that jumps 50x; the median one by default
	Monster     = "monster"      // the rank of the tenant that asks; the largest by default
	Overload    = "overload"     // the factor on every tenant's events; 2 by default
	Starve      = "starve"       // what the cores are divided by; 4 by default
	Crowd       = "crowd"        // the rank of the tenant on which 30 people open new dashboards; the largest by default
	ScopedCrowd = "scoped-crowd" // likewise, but each of them filters by a service or a host
	Incident    = "incident"     // a burst and a crowd at once; the fifth tenant by default
	Ramp        = "ramp"         // the factor to which every tenant's events rise evenly; 4 by default

	// These need several hosts, and have no Target.
	Restart  = "restart" // each host in turn
	Add      = "add"     // one host
	Drain    = "drain"   // one host, which is then removed
	SlowHost = "slow"    // one host runs a fifth of the time
	Outage   = "outage"  // all hosts are killed, and start cold with a backlog

	GiveZones = "give-zones" // to a cluster that has none
	KillZone  = "kill-zone"  // it starts again at the end
	CutZone   = "cut-zone"   // from the others, but not from clients
	LoseZone  = "lose-zone"  // for good, with its disks
)

// A Disturbance is something that happens some seconds after the warm-up.
type Disturbance struct {
	Kind   string `json:"kind"`
	Target string `json:"target"`
	At     int    `json:"at"`
	For    int    `json:"for"`
}

var disturbanceSyntax = regexp.MustCompile(`^(kill|kill-cold|pause|mark|burst|monster|overload|starve|crowd|scoped-crowd|incident|ramp|restart|add|drain|slow|outage|give-zones|kill-zone|cut-zone|lose-zone)(?::([\w.-]+))?@(\w+)(?:\+(\w+))?$`)

// ParseDisturbance reads KIND[:TARGET]@AT[+FOR], such as "pause:log@1m+20s". FOR is 30s by default.
func ParseDisturbance(text string) (Disturbance, error) {
	parts := disturbanceSyntax.FindStringSubmatch(text)
	if parts == nil {
		return Disturbance{}, fmt.Errorf("%q is not KIND[:TARGET]@AT[+FOR], such as kill:log@60s or burst@1m+30s", text)
	}
	at, err := time.ParseDuration(parts[3])
	length := 30 * time.Second
	if err == nil && parts[4] != "" {
		length, err = time.ParseDuration(parts[4])
	}
	d := Disturbance{parts[1], parts[2], int(at.Seconds()), int(length.Seconds())}
	if err == nil && !d.fault() && d.Target != "" && d.Number(0) <= 0 {
		err = fmt.Errorf("the target of %q must be a positive number", text)
	}
	if d.Kind == Kill || d.Kind == KillCold || d.Kind == Mark || d.Kind == LoseZone {
		d.For = 0
	}
	return d, err
}

// Nodes returns the role or the name that a kill or a pause is aimed at, and whether it hits all that have it.
func (d Disturbance) Nodes() (target string, all bool) { return strings.CutPrefix(d.Target, "all-") }

// Signals reports whether the disturbance is a signal to some Nodes.
func (d Disturbance) Signals() bool { return d.Kind == Kill || d.Kind == KillCold || d.Kind == Pause }

// Number returns the target as a number, or fallback if there is none.
func (d Disturbance) Number(fallback float64) float64 {
	if n, err := strconv.ParseFloat(d.Target, 64); err == nil {
		return n
	}
	return fallback
}

func (d Disturbance) String() string {
	if d.Target == "" {
		return fmt.Sprintf("%s@%ds", d.Kind, d.At)
	}
	return fmt.Sprintf("%s:%s@%ds", d.Kind, d.Target, d.At)
}

func (d Disturbance) fault() bool {
	return slices.Contains([]string{Kill, KillCold, Pause, Mark, SlowHost, KillZone, CutZone, LoseZone}, d.Kind)
}

// recoverWithin is how many seconds a fault may put the limits out of force.
const recoverWithin = 10

// Excuses reports whether the limits are out of force for a cohort, in a second counted from the warm-up's end.
func (d Disturbance) Excuses(second int, cohort Cohort) bool {
	switch {
	case d.fault():
		return second >= d.At && second < d.At+recoverWithin
	case d.Kind == Outage:
		return second >= d.At-1 && second < d.At+d.For+restartedWithin // with the requests under way
	case d.Kind == Overload || d.Kind == Starve || d.Kind == Ramp || cohort&Noisy != 0:
		return second >= d.At && second < d.At+d.For+recoverWithin
	}
	return false
}
