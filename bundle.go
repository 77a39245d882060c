package waybill

import (
	"archive/zip"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

const (
	// A part of a bundle that takes longer than bundlePatience is left out.
	bundlePatience = 15 * time.Second
	// A bundle has the events of the last bundledEvents.
	bundledEvents = 7 * 24 * time.Hour
	partsAtOnce   = 128
)

// DebugBundle writes a ZIP archive for a bug report: what the cluster says of itself, and each node's metrics, replicas, goroutines and
// recent log. It holds keys, but no users' values and no secrets. What cannot be had within 15 s is left out, and named in missing, as in
// the archive. It needs the role admin.
func (db *DB) DebugBundle(ctx context.Context, w io.Writer) (missing []string, _ error) {
	b := &bundle{archive: zip.NewWriter(w)}
	b.parts.SetLimit(partsAtOnce)
	since := At(Timestamp(db.router.Time()).Time().Add(-bundledEvents))
	for name, read := range map[string]func(context.Context) (any, error){
		"status.json":   func(ctx context.Context) (any, error) { return db.Status(ctx) },
		"nodes.json":    func(ctx context.Context) (any, error) { return db.Nodes(ctx) },
		"settings.json": func(ctx context.Context) (any, error) { return db.Settings(ctx) },
		"jobs.json":     func(ctx context.Context) (any, error) { return db.Jobs(ctx) },
		"events.json":   func(ctx context.Context) (any, error) { return db.Events(ctx, since) },
		"top.json":      func(ctx context.Context) (any, error) { return db.Top(ctx, 100) },
	} {
		b.add(ctx, name, func(ctx context.Context) (map[string][]byte, error) {
			found, err := read(ctx)
			if err != nil {
				return nil, err
			}
			text, err := json.MarshalIndent(found, "", "  ")
			return map[string][]byte{"": text}, err
		})
	}
	for _, store := range db.router.Stores() {
		b.add(ctx, fmt.Sprintf("node%d/", wire.NodeOf(store)), func(ctx context.Context) (map[string][]byte, error) {
			conn, err := db.router.Conn(ctx, store)
			if err != nil {
				return nil, err
			}
			report, err := api.NewDiagnosticsClient(conn).ReportNode(ctx, &api.ReportNodeRequest{})
			return report.GetFiles(), err
		})
	}
	if err := b.parts.Wait(); err != nil {
		return nil, err
	}
	slices.Sort(b.missing)
	return b.missing, cmp.Or(b.write("missing.txt", []byte(strings.Join(b.missing, "\n"))), b.archive.Close())
}

type bundle struct {
	parts errgroup.Group

	mu      sync.Mutex
	archive *zip.Writer
	missing []string
}

// add gathers some files in the background, and puts a prefix before their names.
func (b *bundle) add(ctx context.Context, prefix string, gather func(context.Context) (map[string][]byte, error)) {
	b.parts.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, bundlePatience)
		defer cancel()
		files, err := gather(ctx)
		b.mu.Lock()
		defer b.mu.Unlock()
		if api.HasCode(err, api.Code_PERMISSION_DENIED) {
			return api.AsError(err)
		} else if err != nil {
			b.missing = append(b.missing, fmt.Sprintf("%s: %v", prefix, api.AsError(err)))
			return nil
		}
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if err := b.write(prefix+name, files[name]); err != nil {
				return err
			}
		}
		return nil
	})
}

func (b *bundle) write(name string, text []byte) error {
	file, err := b.archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now()})
	if err == nil {
		_, err = file.Write(text)
	}
	return err
}
