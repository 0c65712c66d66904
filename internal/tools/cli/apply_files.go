package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternwatch/shardlog/client"
)

// datasetFile is a dataset's settings as a file has them. Those that it leaves out keep their values.
type datasetFile struct {
	Name            string `json:"name"`
	client.Settings `yaml:",inline"`
}

// dashboardFile is a dashboard as a file has it. Document is for one with keys of its owner's, which could not be told from misspelt ones.
type dashboardFile struct {
	Name      string   `json:"name"`
	Version   yamlJSON `json:"-"`
	Variables yamlJSON `json:"variables,omitempty"`
	Panels    yamlJSON `json:"panels,omitempty"`
	Document  yamlJSON `json:"document,omitempty"`
}

// document returns what the cluster is to keep.
func (d dashboardFile) document() (json.RawMessage, error) {
	switch {
	case d.Document == nil && d.Panels == nil:
		return nil, errors.New(`it needs "panels"`)
	case d.Document != nil && len(d.Version)+len(d.Variables)+len(d.Panels) > 0:
		return nil, errors.New(`with "document", all of its other keys go within that`)
	case d.Document != nil:
		return json.RawMessage(d.Document), nil
	case d.Version == nil:
		d.Version = yamlJSON("1")
	}
	return json.Marshal(struct {
		Version   yamlJSON `json:"version"`
		Variables yamlJSON `json:"variables,omitempty"`
		Panels    yamlJSON `json:"panels"`
	}{d.Version, d.Variables, d.Panels})
}

// fileOfDashboard is the reverse of document.
func fileOfDashboard(name string, document json.RawMessage) dashboardFile {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(document, &members) // or else it is written whole
	plain := dashboardFile{Name: name, Variables: yamlJSON(members["variables"]), Panels: yamlJSON(members["panels"])}
	again, err := plain.document()
	if err == nil && bytes.HasPrefix(plain.Panels, []byte("[")) && string(plain.Variables) != "null" && bytes.Equal(sortedJSON(again), sortedJSON(document)) {
		return plain
	}
	return dashboardFile{Name: name, Document: yamlJSON(document)}
}

// sortedJSON gives equal documents the same text.
func sortedJSON(document json.RawMessage) json.RawMessage {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.UseNumber()
	if decoder.Decode(&value) != nil {
		return document
	}
	sorted, _ := json.Marshal(value) // it was decoded from JSON
	return sorted
}

// yamlFilesIn lists those of a folder and its subfolders, but for hidden ones. It follows links, since to pass over one would prune what it leads to.
func yamlFilesIn(path string) (paths []string, err error) {
	info, err := os.Stat(path)
	if err != nil || !info.IsDir() {
		return []string{path}, err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		inner := filepath.Join(path, entry.Name())
		info, err := os.Stat(inner)
		if err != nil {
			return nil, err
		}
		switch extension := strings.ToLower(filepath.Ext(inner)); {
		case info.IsDir():
			more, err := yamlFilesIn(inner)
			if err != nil {
				return nil, err
			}
			paths = append(paths, more...)
		case extension == ".yaml" || extension == ".yml":
			paths = append(paths, inner)
		case extension == ".json":
			fmt.Fprintf(os.Stderr, "warning: %s is passed over: only files that end in .yaml or .yml are read\n", inner)
		}
	}
	return paths, err
}

// readFolder refuses one that says nothing, since its name was most likely mistyped.
func readFolder(dir string) (*ruleFiles, error) {
	paths, err := yamlFilesIn(dir)
	if err != nil {
		return nil, err
	}
	files, err := readDefinitions(paths...)
	if err == nil && len(files.paths)+len(files.recorded) == 0 {
		return nil, fmt.Errorf(`%s has no file that ends in .yaml or .yml and has "rules", "targets", "dashboards" or "datasets"`, dir)
	}
	return files, err
}
