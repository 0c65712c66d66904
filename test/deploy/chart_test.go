// Package deploy checks what ships in deploy/. It is a module of its own, since Helm and Kubernetes are heavy.
package deploy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"helm.sh/helm/v4/pkg/chart/common"
	"helm.sh/helm/v4/pkg/chart/common/util"
	"helm.sh/helm/v4/pkg/chart/v2/loader"
	"helm.sh/helm/v4/pkg/engine"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/kubernetes/scheme"
)

// render returns the kinds of the chart's objects, each of which it decodes strictly.
func render(t *testing.T, install bool, values map[string]any) (kinds []string, err error) {
	chart, err := loader.Load("../../deploy/helm/shardlog")
	if err != nil {
		t.Fatal(err)
	}
	all, err := util.ToRenderValues(chart, values, common.ReleaseOptions{Name: "events", Namespace: "default", IsInstall: install, IsUpgrade: !install}, nil)
	if err != nil {
		t.Fatal(err)
	}
	files, err := engine.Render(chart, all)
	decoder := serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer()
	for name, text := range files {
		for document := range strings.SplitSeq(text, "\n---") {
			if strings.TrimSpace(document) == "" {
				continue
			}
			_, kind, err := decoder.Decode([]byte(document), nil, nil)
			if err != nil {
				t.Fatalf("%s: %v\n%s", name, err, document)
			}
			kinds = append(kinds, kind.Kind)
		}
	}
	slices.Sort(kinds)
	return kinds, err
}

func TestChartFormatsDisksOnlyAtTheFirstInstall(t *testing.T) {
	founding := map[string]any{"found": true, "hosts": 2, "storage": map[string]any{"class": "fast"}}
	kinds, err := render(t, true, founding)
	if fmt.Sprint(kinds) != "[Job Job PersistentVolumeClaim PersistentVolumeClaim]" {
		t.Errorf("founding gives %v, %v", kinds, err)
	}
	kinds, err = render(t, false, nil)
	if fmt.Sprint(kinds) != "[PodDisruptionBudget Service Service StatefulSet]" {
		t.Errorf("running gives %v, %v", kinds, err)
	}
	_, err = render(t, false, founding)
	if err == nil {
		t.Error("an upgrade may format disks")
	}
}
