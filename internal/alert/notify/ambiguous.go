package notify

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// An Alertmanager drops empty labels, and takes fewer names than SQL has. So {"host": ""} is {} there,
// and {"a.b": "x"} is {"a_b": "x"}. An alert that could so be taken for another of its rule gets
// one more label, which lists the names that it really has. Those decide how each is renamed, so
// with them the labels that are sent tell the alert's own.
//
// Only the answer's columns show whether that could happen, and an alert must end under the labels that
// it began with. So it is decided when the alert appears, and recorded with its labels.

const (
	// namesLabel is that further label.
	namesLabel = "shardlog_labels"
	// mark begins a recorded object that needs such a note. A member may have any name, even "", but its value is never null.
	mark = `{"":null,`
)

// marked needs an object that has members.
func marked(objectJSON string) string { return mark + objectJSON[1:] }

func unmarked(recorded string) string {
	if rest, isMarked := strings.CutPrefix(recorded, mark); isMarked {
		return "{" + rest
	}
	return recorded
}

// MarkAmbiguous returns what to record for an alert that needs that label. It must have some of its own.
func MarkAmbiguous(labels string) string { return marked(labels) }

// PlainLabels returns recorded labels as clients see them, without that mark.
func PlainLabels(recorded string) string { return unmarked(recorded) }

// NameFamily is the same for two names that could become one label of an Alertmanager.
func NameFamily(name string) string {
	name = labelName(name)
	for strings.HasPrefix(name, takenPrefix) {
		name = name[len(takenPrefix):]
	}
	return name
}

func namesIn(objectJSON string) string {
	var members map[string]json.RawMessage
	_ = json.Unmarshal([]byte(objectJSON), &members)            // it is an object
	names, _ := json.Marshal(slices.Sorted(maps.Keys(members))) // they are strings
	return string(names)
}
