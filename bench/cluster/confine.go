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
	return c.move(func(cores string) (string, error) {
		first, _, isRange := strings.Cut(cores, "-")
		from, _ := strconv.Atoi(first)
		if !isRange || strings.Contains(cores, ",") {
			return "", fmt.Errorf("it must be on one range of cores, not %q", cores)
		}
		left := max(int(float64(CountCores(cores))/divisor), 1)
		return fmt.Sprintf("%d-%d", from, from+left-1), nil
	})
}

// MoveTo is Confine for the given cores.
func (c *Cluster) MoveTo(cores string) (restore func() error, err error) {
	return c.move(func(string) (string, error) { return cores, nil })
}

func (c *Cluster) move(choose func(cores string) (string, error)) (restore func() error, err error) {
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
		to, unfit := choose(cores)
		if err != nil || unfit != nil {
			return nil, fmt.Errorf("%s: %w", node.Name, errors.Join(err, unfit, restore()))
		}
		before[process.Pid] = cores
		if err := setCores(process.Pid, to); err != nil {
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
