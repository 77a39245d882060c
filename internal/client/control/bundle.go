package control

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
	partsAtOnce    = 128
)

// Bundle writes a ZIP archive that has each of reports as a JSON file, and each node's own files. It returns what it had to leave out.
func (c Client) Bundle(ctx context.Context, w io.Writer, reports map[string]func(context.Context) (any, error)) (missing []string, _ error) {
	b := &bundle{archive: zip.NewWriter(w)}
	b.parts.SetLimit(partsAtOnce)
	for name, read := range reports {
		b.add(ctx, name, func(ctx context.Context) (map[string][]byte, error) {
			found, err := read(ctx)
			if err != nil {
				return nil, err
			}
			text, err := json.MarshalIndent(found, "", "  ")
			return map[string][]byte{"": text}, err
		})
	}
	for _, store := range c.Router.Stores() {
		b.add(ctx, fmt.Sprintf("node%d/", wire.NodeOf(store)), func(ctx context.Context) (map[string][]byte, error) {
			conn, err := c.Router.Conn(ctx, store)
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
