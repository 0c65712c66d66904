// Command flood has one tenant send as fast as it can, and reports what that does to
// another tenant's acknowledgements and to each process's memory.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"github.com/google/uuid"

	"github.com/lanternwatch/shardlog/bench/cluster"
	"github.com/lanternwatch/shardlog/bench/workload"
)

type options struct {
	Senders  int           `default:"300" help:"Flooding senders, each of which waits for its reply."`
	Rows     int           `default:"5000" help:"Standard events in each of their batches."`
	Line     string        `help:"Instead, send 64 MiB bodies that repeat this line."`
	Timeout  time.Duration `default:"1m" help:"How long a flooding sender waits for a reply. Status 0 counts those that gave up."`
	Duration time.Duration `default:"10s" help:"How long to measure, before the flood and during it."`
	Binary   string        `help:"The shardlog to start. By default it is built."`
	Cores    string        `help:"Its cores."`
	GenCores string        `help:"The senders' cores."`
	UpFlags  []string      `arg:"" optional:"" help:"After --, flags for shardlog up."`
}

func main() {
	var o options
	kong.Parse(&o)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := o.run(ctx); err != nil {
		log.Fatal(err)
	}
}

func (o *options) run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "shardlog-flood-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	target, down, err := cluster.Start(ctx, cluster.Options{Binary: o.Binary, Dir: dir, Cores: o.Cores, Flags: o.UpFlags})
	if err != nil {
		return err
	}
	defer down()
	client := cluster.NewClient(target)
	defer client.Close()
	quietToken, errQuiet := client.NewTenant(ctx, "quiet")
	loudToken, errLoud := client.NewTenant(ctx, "loud")
	if err := errors.Join(errQuiet, errLoud, cluster.PinSelf(o.GenCores)); err != nil {
		return err
	}
	quiet, loud := batch(quietToken, 130), batch(loudToken, o.Rows)
	if o.Line != "" {
		loud.Encoding, loud.Body = "", bytes.Repeat([]byte(o.Line+"\n"), 64<<20/(len(o.Line)+1))
	}

	fmt.Println("quiet tenant, alone:", send(ctx, client, quiet, 1, 10*time.Millisecond, time.Minute, o.Duration))
	flood := make(chan string)
	go func() { flood <- send(ctx, client, loud, o.Senders, 0, o.Timeout, o.Duration) }()
	fmt.Println("quiet tenant, in the flood:", send(ctx, client, quiet, 1, 10*time.Millisecond, time.Minute, o.Duration))
	fmt.Println("the flood:", <-flood)
	cluster.Sleep(ctx.Done(), time.Now().Add(o.Duration/2)) // compaction goes on
	fmt.Print("peak MiB:")
	for _, n := range target.Nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
		if m := regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status); m != nil {
			kib, _ := strconv.Atoi(string(m[1]))
			fmt.Printf(" %s %d", n.Name, kib>>10)
		}
	}
	fmt.Println()
	return nil
}

func batch(token string, rows int) cluster.Request {
	now := time.Now().UnixMilli()
	events := workload.Batch{Tenant: workload.Tenants(1, workload.GroupRate)[3], Rows: rows, Start: now, End: now + 1000}
	body, _ := new(workload.Encoder).Encode(nil, &events)
	return cluster.Request{
		Method: http.MethodPost, Path: "/v1/datasets/events/events", Token: token,
		Type: "application/x-ndjson", Encoding: "zstd", Body: body,
	}
}

// send rests for gap after each receipt, and a little longer after a refusal.
func send(ctx context.Context, client *cluster.Client, r cluster.Request, senders int, gap, timeout, duration time.Duration) string {
	const restAfterRefusal = 100 * time.Millisecond
	var mu sync.Mutex
	var waits []time.Duration
	statuses, end := map[int]int{}, time.Now().Add(duration)
	var wg sync.WaitGroup
	for range senders {
		wg.Go(func() {
			for r, rest := r, gap; cluster.Sleep(ctx.Done(), time.Now().Add(rest)) && time.Now().Before(end); {
				r.Key = uuid.NewString()
				start := time.Now()
				limited, cancel := context.WithTimeout(ctx, timeout)
				reply, err := client.Call(limited, &r)
				cancel()
				mu.Lock()
				statuses[reply.Status]++
				if err == nil {
					waits, rest = append(waits, time.Since(start).Round(100*time.Microsecond)), gap
				} else {
					rest = restAfterRefusal
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	if len(waits) == 0 {
		return fmt.Sprint("replies ", statuses)
	}
	slices.Sort(waits)
	return fmt.Sprintf("p50 %v, p99 %v, replies %v", waits[len(waits)/2], waits[len(waits)*99/100], statuses)
}
