package libraries

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/lanternwatch/shardlog/internal/rpc"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A transport starts a server that drops what it is sent, and returns a way to call it.
type transport func(b *testing.B) (call func(request []byte) error)

func ownTransport(b *testing.B) func([]byte) error {
	cfg := rpc.Config{Cluster: "bench", Secret: "bench"}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := rpc.NewServer(cfg, slog.New(slog.DiscardHandler))
	server.HandleBorrowing("sink", func(context.Context, []byte) (rpc.Reply, error) { return rpc.Reply{}, nil })
	go server.Serve(b.Context(), listener)
	pool := rpc.NewPool(cfg)
	b.Cleanup(pool.Close)
	return func(request []byte) error {
		_, err := pool.Call(b.Context(), listener.Addr().String(), "sink", request)
		return err
	}
}

// rawCodec spares gRPC all encoding and copying of messages. Nor does gRPC checksum them, as rpc does.
type rawCodec struct{}

func (rawCodec) Name() string                         { return "raw" }
func (rawCodec) Unmarshal(mem.BufferSlice, any) error { return nil }
func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func grpcTransport(b *testing.B) func([]byte) error {
	const window, buffer = 16 << 20, 256 << 10
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}), grpc.MaxRecvMsgSize(rpc.MaxMessageBytes),
		grpc.InitialWindowSize(window), grpc.InitialConnWindowSize(window), grpc.ReadBufferSize(buffer))
	sink := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		return []byte{}, decode(nil)
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "bench", Methods: []grpc.MethodDesc{{MethodName: "sink", Handler: sink}}}, nil)
	go server.Serve(listener)
	b.Cleanup(server.Stop)
	conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithWriteBufferSize(buffer), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{}))))
	b.Cleanup(func() { conn.Close() })
	return func(request []byte) error { return conn.Invoke(b.Context(), "/bench/sink", request, nil) }
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall reports the CPU of both ends, with eight callers for each processor.
func BenchmarkCall(b *testing.B) {
	for _, size := range []int{200, 30_000, 8 << 20} {
		for _, t := range []struct {
			name  string
			start transport
		}{{"own", ownTransport}, {"grpc", grpcTransport}} {
			b.Run(fmt.Sprintf("%d/%s", size, t.name), func(b *testing.B) {
				call, request := t.start(b), make([]byte, size)
				b.SetParallelism(8)
				b.ReportAllocs()
				before := processCPU()
				b.RunParallel(func(pb *testing.PB) {
					for pb.Next() {
						must(0, call(request))
					}
				})
				b.ReportMetric(float64((processCPU()-before).Microseconds())/float64(b.N), "cpu-µs/op")
			})
		}
	}
}
