package driver

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/lanternwatch/shardlog/bench/report"
)

// SaveResult writes a result as JSON, with its verdicts and a timeline.
func SaveResult(path string, r *report.Result) error {
	text, err := json.Marshal(r.File())
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// LoadResult reads what SaveResult wrote.
func LoadResult(path string) (*report.Result, error) {
	var file report.File
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err == nil && file.Result == nil {
		err = errors.New("not a result of the standard load")
	}
	return file.Result, err
}
