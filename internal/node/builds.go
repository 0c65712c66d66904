package node

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// otherBuildShownFor is how long a refusal is reported. Peers that are needed are dialled far more often.
const otherBuildShownFor = 15 * time.Second

// otherBuilds remembers the latest peer that this node can't work with, for its build, its name or its settings.
// To every other part of the node such a peer merely seems to be down.
type otherBuilds struct {
	mu  sync.Mutex
	why string
	met time.Time
}

func (o *otherBuilds) noteMismatch(err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.why, o.met = err.Error(), time.Now()
}

func (o *otherBuilds) warning() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.met) > otherBuildShownFor {
		return ""
	}
	return o.why
}

// reportOtherBuilds adds such a peer to the node's warning, and to its reason for not being ready.
func (n *node) reportOtherBuilds() {
	ready, warning := n.api.Ready, n.api.Warning
	n.api.Ready = func() error {
		err, other := ready(), n.otherBuilds.warning()
		if err != nil && other != "" {
			return fmt.Errorf("%s (%w)", other, err)
		}
		return err
	}
	n.api.Warning = func() string {
		if warning == nil {
			return n.otherBuilds.warning()
		}
		return strings.Trim(n.otherBuilds.warning()+"; "+warning(), "; ")
	}
}
