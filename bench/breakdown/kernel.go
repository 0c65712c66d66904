package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

const (
	ticksPerSecond = 100
	sectorBytes    = 512
	kernelThreads  = "kernel threads"
)

// devices says which disk and network the run uses.
type devices struct {
	Disk      string `required:"" type:"existingdir" help:"A folder on the nodes' disk."`
	Interface string `default:"eth0" help:"The network interface that leads to the other machines."`
}

// A kernel reads /proc. It is not safe for concurrent use.
type kernel struct {
	proc   procfs.FS
	blocks blockdevice.FS
	devices

	// Processes and threads come and go, so totals grow by each one's change since its last reading.
	totals  map[string]processes
	byPID   map[int]processes
	waitsOf map[int]float64 // by thread
}

func newKernel(d devices) (*kernel, error) {
	proc, procErr := procfs.NewDefaultFS()
	blocks, blocksErr := blockdevice.NewDefaultFS()
	return &kernel{proc: proc, blocks: blocks, devices: d, totals: map[string]processes{}}, errors.Join(procErr, blocksErr)
}

// machine fails only without the processors' times. Other counters that this kernel lacks stay zero.
func (k *kernel) machine() (machine, error) {
	stat, err := k.proc.Stat()
	if err != nil {
		return machine{}, err
	}
	cpu := stat.CPUTotal
	m := machine{
		Cores: len(stat.CPU), Switches: float64(stat.ContextSwitches),
		User: cpu.User + cpu.Nice, System: cpu.System, Interrupts: cpu.IRQ + cpu.SoftIRQ, Stolen: cpu.Steal, IOWait: cpu.Iowait, Idle: cpu.Idle,
		CPUPressure: k.pressure("cpu"), IOPressure: k.pressure("io"), MemoryPressure: k.pressure("memory"),
	}
	k.addDisks(&m)
	k.addNetwork(&m)
	if memory, err := k.proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		m.MemoryAvailable = float64(*memory.MemAvailableBytes)
	}
	return m, nil
}

func (k *kernel) pressure(resource string) float64 {
	if stats, err := k.proc.PSIStatsForResource(resource); err == nil && stats.Some != nil {
		return float64(stats.Some.Total) / 1e6
	}
	return 0
}

// addDisks counts whole disks only, since partitions and loop devices would count their bytes again.
func (k *kernel) addDisks(m *machine) {
	disks, _ := k.blocks.ProcDiskstats()
	for _, d := range disks {
		if _, err := os.Stat(filepath.Join("/sys/block", d.DeviceName, "device")); err == nil {
			m.DiskRead += float64(d.ReadSectors * sectorBytes)
			m.DiskWritten += float64(d.WriteSectors * sectorBytes)
			m.DiskBusy += float64(d.IOsTotalTicks) / 1e3
		}
	}
	var space unix.Statfs_t
	if unix.Statfs(k.Disk, &space) == nil {
		m.DiskFree = float64(space.Bavail) * float64(space.Bsize)
	}
}

func (k *kernel) addNetwork(m *machine) {
	interfaces, _ := k.proc.NetDev()
	i := interfaces[k.Interface]
	m.Sent, m.Received, m.PacketsSent = float64(i.TxBytes), float64(i.RxBytes), float64(i.TxPackets)
	if self, err := k.proc.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.RetransSegs != nil {
			m.Resent = *snmp.RetransSegs
		}
	}
}

func (k *kernel) processes() map[string]processes {
	for name, total := range k.totals {
		total.Resident = 0
		k.totals[name] = total
	}
	byPID, waitsOf := map[int]processes{}, map[int]float64{}
	all, _ := k.proc.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil {
			continue // it has ended
		}
		now := processes{User: float64(stat.UTime) / ticksPerSecond, System: float64(stat.STime) / ticksPerSecond}
		if now.cpu() == 0 {
			continue
		}
		name, last := nameOf(p, stat.Comm), k.byPID[p.PID]
		total := k.totals[name]
		total.User += max(0, now.User-last.User)
		total.System += max(0, now.System-last.System)
		total.Resident += float64(stat.ResidentMemory())
		threads, _ := k.proc.AllThreads(p.PID)
		for _, thread := range threads {
			if times, err := thread.Schedstat(); err == nil {
				waitsOf[thread.PID] = float64(times.WaitingNanoseconds) / 1e9
				total.RunQueue += max(0, waitsOf[thread.PID]-k.waitsOf[thread.PID])
			}
		}
		k.totals[name], byPID[p.PID] = total, now
	}
	k.byPID, k.waitsOf = byPID, waitsOf
	return k.totals
}

// nameOf returns a node's role, which is its subcommand, or else the program's name.
func nameOf(p procfs.Proc, program string) string {
	switch args, _ := p.CmdLine(); {
	case len(args) == 0:
		return kernelThreads
	case len(args) > 1 && slices.Contains(roles, args[1]):
		return args[1]
	}
	return program
}

var roles = []string{"ingest", "query", "blob", "compactor", "log", "retention"}
