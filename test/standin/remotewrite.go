package standin

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"
)

// A Sample is what Prometheus sends by remote write.
type Sample struct {
	Labels map[string]string
	Millis int64
	Value  float64
}

func appendField(to []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(to, number, protowire.BytesType), content)
}

func (s Sample) point() []byte {
	point := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), math.Float64bits(s.Value))
	return protowire.AppendVarint(protowire.AppendTag(point, 2, protowire.VarintType), uint64(s.Millis))
}

// RemoteWrite returns the body and the header of a request in version 1 or 2 of that protocol.
func RemoteWrite(version int, samples []Sample) (body []byte, header map[string]string) {
	header = map[string]string{"Content-Type": "application/x-protobuf", "Content-Encoding": "snappy", "X-Prometheus-Remote-Write-Version": "0.1.0"}
	if version == 2 {
		header["Content-Type"] += ";proto=io.prometheus.write.v2.Request"
		header["X-Prometheus-Remote-Write-Version"] = "2.0.0"
		return snappy.Encode(nil, withSymbols(samples)), header
	}
	for _, s := range samples {
		var series []byte
		for _, name := range slices.Sorted(maps.Keys(s.Labels)) {
			series = appendField(series, 1, appendField(appendField(nil, 1, []byte(name)), 2, []byte(s.Labels[name])))
		}
		body = appendField(body, 1, appendField(series, 2, s.point()))
	}
	return snappy.Encode(nil, body), header
}

func withSymbols(samples []Sample) []byte {
	symbols, refs := appendField(nil, 4, nil), map[string]int{"": 0}
	var all []byte
	for _, s := range samples {
		var labels []byte
		for _, name := range slices.Sorted(maps.Keys(s.Labels)) {
			for _, text := range []string{name, s.Labels[name]} {
				if _, known := refs[text]; !known {
					symbols, refs[text] = appendField(symbols, 4, []byte(text)), len(refs)
				}
				labels = protowire.AppendVarint(labels, uint64(refs[text]))
			}
		}
		all = appendField(all, 5, appendField(appendField(nil, 1, labels), 2, s.point()))
	}
	return append(symbols, all...)
}

// WriteSamples makes one try at a remote write. An empty dataset is the default one.
func WriteSamples(ctx context.Context, url, token, dataset string, samples ...Sample) error {
	body, header := RemoteWrite(1, samples)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/api/v1/write", bytes.NewReader(body))
	if err != nil {
		return err
	}
	header["Authorization"], header["Shardlog-Dataset"] = "Bearer "+token, dataset
	for name, text := range header {
		request.Header.Set(name, text)
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if said, _ := io.ReadAll(reply.Body); reply.StatusCode/100 != 2 {
		return fmt.Errorf("%s: %s", reply.Status, said)
	}
	return nil
}
