package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lanternwatch/shardlog/client"
)

// exportFolder writes files that change nothing when they are applied. It reads everything before it writes anything.
func exportFolder(ctx context.Context, api *client.Client, dir string) error {
	if paths, err := yamlFilesIn(dir); err == nil && len(paths) > 0 {
		return fmt.Errorf("%s is there already: export to a new folder, so that nothing is overwritten or listed twice", paths[0])
	}
	kinds := []struct {
		key  string
		read func(context.Context, *client.Client) ([]any, error)
	}{{"datasets", exportDatasets}, {"targets", exportTargets}, {"rules", exportRules}, {"dashboards", exportDashboards}}
	items := make([][]any, len(kinds))
	for i, kind := range kinds {
		read, err := kind.read(ctx, api)
		if err != nil {
			return err
		}
		items[i] = append([]any{}, read...)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for i, kind := range kinds {
		path := filepath.Join(dir, kind.key+".yaml")
		if err := os.WriteFile(path, []byte(shown(map[string]any{kind.key: items[i]}, true)), 0o644); err != nil {
			return err
		}
		fmt.Printf("%s has %d\n", path, len(items[i]))
	}
	return nil
}

func exportDatasets(ctx context.Context, api *client.Client) (items []any, err error) {
	names, err := api.Datasets(ctx)
	for _, name := range names {
		d, err := api.Describe(ctx, name)
		if err != nil {
			return nil, err
		}
		if d.Autoscale != nil && *d.Autoscale {
			d.Partitions = 0 // they follow the load
		}
		items = append(items, fileOfDataset(name, d.Settings))
	}
	return items, err
}

func exportTargets(ctx context.Context, api *client.Client) (items []any, err error) {
	targets, err := api.Targets(ctx)
	for _, named := range targets {
		items = append(items, named.Target)
	}
	return items, err
}

func exportRules(ctx context.Context, api *client.Client) (items []any, err error) {
	rules, err := api.Rules(ctx)
	for _, status := range rules {
		items = append(items, status.Rule)
	}
	return items, err
}

func exportDashboards(ctx context.Context, api *client.Client) (items []any, err error) {
	dashboards, err := api.Dashboards(ctx)
	for _, listed := range dashboards {
		document, err := api.Dashboard(ctx, listed.Name)
		if err != nil {
			return nil, err
		}
		items = append(items, fileOfDashboard(listed.Name, document))
	}
	return items, err
}
