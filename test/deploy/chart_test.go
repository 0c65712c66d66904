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
	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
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
			object, kind, err := decoder.Decode([]byte(document), nil, nil)
			if err != nil {
				t.Fatalf("%s: %v\n%s", name, err, document)
			}
			kinds = append(kinds, kind.Kind+zoneOf(object))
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

// zoneOf describes an object whose pods are kept to a zone.
func zoneOf(object any) string {
	const label = "topology.kubernetes.io/zone"
	if set, ok := object.(*apps.StatefulSet); ok && set.Spec.Template.Spec.NodeSelector != nil {
		return fmt.Sprintf("(%d of %s in %s)", *set.Spec.Replicas, set.Name, set.Spec.Template.Spec.NodeSelector[label])
	}
	if job, ok := object.(*batch.Job); ok && job.Spec.Template.Spec.NodeSelector != nil {
		pod := job.Spec.Template.Spec
		return fmt.Sprintf("(%s on %s in %s)", pod.Containers[0].Args[4], pod.Volumes[1].PersistentVolumeClaim.ClaimName, pod.NodeSelector[label])
	}
	return ""
}

func TestChartKeepsEachHostInItsZone(t *testing.T) {
	values := map[string]any{"hosts": 6, "zones": []any{"x", "y", "1"}}
	kinds, err := render(t, false, values)
	if fmt.Sprint(kinds) != "[PodDisruptionBudget Service Service StatefulSet(2 of events-1 in 1) StatefulSet(2 of events-x in x) StatefulSet(2 of events-y in y)]" {
		t.Errorf("running gives %v, %v", kinds, err)
	}
	values["found"] = true
	kinds, err = render(t, true, values)
	if len(kinds) != 12 || !slices.Contains(kinds, "Job(events-y-1.events-hosts on data-events-y-1 in y)") {
		t.Errorf("founding gives %v, %v", kinds, err)
	}
	values["hosts"] = 4
	if _, err := render(t, true, values); err == nil {
		t.Error("four hosts were divided between three zones")
	}
}
