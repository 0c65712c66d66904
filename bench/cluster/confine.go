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
	var there, back []string
	for _, node := range c.Nodes {
		process, err := c.Process(node.Name)
		if err != nil {
			return nil, err
		}
		pid := strconv.Itoa(process.Pid)
		out, err := exec.Command("taskset", "-p", "-c", pid).Output()
		_, cores, _ := strings.Cut(strings.TrimSpace(string(out)), ": ")
		to, unfit := choose(cores)
		if err != nil || unfit != nil {
			return nil, fmt.Errorf("%s: %w", node.Name, errors.Join(err, unfit))
		}
		there, back = append(there, pid, to), append(back, pid, cores)
	}
	restore, err = prepareMove(back)
	if err != nil {
		return nil, err
	}
	move, err := prepareMove(there)
	if err == nil {
		err = move()
	}
	if err != nil {
		return nil, errors.Join(err, restore())
	}
	return restore, nil
}

// moveScript waits for the end of its input. It goes over each process's threads twice, since
// some begin or end meanwhile. That also makes a pass fail now and then.
const moveScript = `read -r _
status=0
while [ $# -gt 0 ]; do
	passes=0
	for _ in 1 2 3 4 5 6 7 8 9 10; do
		taskset -a -p -c "$2" "$1" >/dev/null 2>&1 && passes=$((passes + 1))
		[ $passes = 2 ] && break
	done
	[ $passes = 2 ] || { echo "cannot move process $1 to cores $2"; status=1; }
	shift 2
done
exit $status`

// prepareMove takes pairs of a pid and its cores. The move itself opens no file, since
// a generator has used up all that it may open in just the collapse that a shortage is to cause.
func prepareMove(pidsAndCores []string) (move func() error, err error) {
	var complaints strings.Builder
	mover := exec.Command("sh", append([]string{"-c", moveScript, "sh"}, pidsAndCores...)...)
	mover.Stdout = &complaints
	input, err := mover.StdinPipe()
	if err != nil {
		return nil, err
	}
	return func() error {
		if err := errors.Join(input.Close(), mover.Wait()); err != nil {
			return fmt.Errorf("%w: %s", err, &complaints)
		}
		return nil
	}, mover.Start()
}
