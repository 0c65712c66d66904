package cluster

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
)

// Confine moves every node to one part in divisor of the cores that it may use, until restore is called.
// The nodes must be on this machine.
func (c *Cluster) Confine(divisor float64) (restore func() error, err error) {
	before := map[int]string{}
	restore = func() (err error) {
		for pid, cores := range before {
			err = errors.Join(err, setCores(pid, cores))
		}
		return err
	}
	for _, node := range c.Nodes {
		process, err := c.Process(node.Name)
		if err != nil {
			return nil, errors.Join(err, restore())
		}
		out, err := exec.Command("taskset", "-p", "-c", strconv.Itoa(process.Pid)).Output()
		_, cores, _ := strings.Cut(strings.TrimSpace(string(out)), ": ")
		first, _, isRange := strings.Cut(cores, "-")
		from, _ := strconv.Atoi(first)
		if err != nil || !isRange || strings.Contains(cores, ",") {
			return nil, errors.Join(fmt.Errorf("%s must be on one range of cores, not %q", node.Name, cores), err, restore())
		}
		before[process.Pid] = cores
		left := max(int(float64(CountCores(cores))/divisor), 1)
		if err := setCores(process.Pid, fmt.Sprintf("%d-%d", from, from+left-1)); err != nil {
			return nil, errors.Join(err, restore())
		}
	}
	return restore, nil
}

// setCores goes over the threads twice, since some begin or end meanwhile. That also makes a pass fail now and then.
func setCores(pid int, cores string) error {
	var err error
	for try, passes := 0, 0; passes < 2; try++ {
		if try == 10 {
			return fmt.Errorf("moving process %d to cores %s: %w", pid, cores, err)
		}
		err = exec.Command("taskset", "-a", "-p", "-c", cores, strconv.Itoa(pid)).Run()
		if err == nil {
			passes++
		}
	}
	return nil
}
