package flight

import (
	"io"
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Counters only grow, so a sample holds their change. One that the system does not give stays zero.
type Counters struct {
	// CPU, GCCPU and GCPause are the process's, in seconds.
	CPU     float64 `json:"cpu"`
	GCCPU   float64 `json:"gc_cpu"`
	GCPause float64 `json:"gc_pause"`
	// MajorFaults are the process's page faults that read a disk.
	MajorFaults float64 `json:"major_faults"`
	// Stolen is the time that the hypervisor kept from the machine's average processor.
	Stolen float64 `json:"stolen"`
	// The pressures are the time for which some task on the machine waited for that resource.
	CPUPressure    float64 `json:"cpu_pressure"`
	MemoryPressure float64 `json:"memory_pressure"`
	IOPressure     float64 `json:"io_pressure"`
}

func (c Counters) since(old Counters) Counters {
	return Counters{
		CPU: c.CPU - old.CPU, GCCPU: c.GCCPU - old.GCCPU, GCPause: c.GCPause - old.GCPause,
		MajorFaults: c.MajorFaults - old.MajorFaults, Stolen: c.Stolen - old.Stolen,
		CPUPressure: c.CPUPressure - old.CPUPressure, MemoryPressure: c.MemoryPressure - old.MemoryPressure, IOPressure: c.IOPressure - old.IOPressure,
	}
}

func readCounters() Counters {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	collector := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/gc/pause:cpu-seconds"}}
	metrics.Read(collector)
	return Counters{
		CPU:   time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		GCCPU: collector[0].Value.Float64(),
		// The runtime counts a pause once for each thread that it stops.
		GCPause:        collector[1].Value.Float64() / float64(runtime.GOMAXPROCS(0)),
		MajorFaults:    float64(usage.Majflt),
		Stolen:         stolenSeconds(firstLine("/proc/stat")) / float64(runtime.NumCPU()),
		CPUPressure:    pressureSeconds(firstLine("/proc/pressure/cpu")),
		MemoryPressure: pressureSeconds(firstLine("/proc/pressure/memory")),
		IOPressure:     pressureSeconds(firstLine("/proc/pressure/io")),
	}
}

func firstLine(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer f.Close()
	var buffer [256]byte
	n, _ := io.ReadFull(f, buffer[:])
	line, _, _ := strings.Cut(string(buffer[:n]), "\n")
	return line
}

// stolenSeconds reads "cpu user nice system idle iowait irq softirq steal …", in hundredths of a second.
func stolenSeconds(line string) float64 {
	const stealField = 8
	fields := strings.Fields(line)
	if len(fields) <= stealField {
		return 0
	}
	ticks, _ := strconv.ParseFloat(fields[stealField], 64)
	return ticks / 100
}

// pressureSeconds reads "some avg10=… total=N", in microseconds.
func pressureSeconds(line string) float64 {
	_, total, _ := strings.Cut(line, "total=")
	micros, _ := strconv.ParseFloat(total, 64)
	return micros / 1e6
}
