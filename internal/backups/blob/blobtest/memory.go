// Package blobtest provides an in-memory blob store that can be made to fail, for tests and the
// simulator.
package blobtest

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
)

// Memory is a blob server in memory. It holds any number of buckets and ignores a URL's endpoint.
type Memory struct {
	*Faulty
	mu      sync.Mutex
	objects map[string][]byte // never changed in place
	// locks has what Lock has asked for, by path.
	locks map[string]time.Time
	// Retention, if it is set before the server is used, says what keeps an object of some name. As on a real server, that stops no Delete.
	Retention func(name string) blob.Retention
}

// NewMemory returns an empty server.
func NewMemory() *Memory {
	m := &Memory{objects: map[string][]byte{}, locks: map[string]time.Time{}}
	m.Faulty = NewFaulty(func(_ context.Context, url string) (blob.Store, error) {
		loc, err := blob.ParseURL(url)
		return directory{m, loc.Bucket + "/" + loc.Key("")}, err
	})
	return m
}

type directory struct {
	server *Memory
	root   string
}

func (d directory) Put(_ context.Context, name string, data []byte) error {
	return d.put(name, data, true)
}

func (d directory) PutContent(_ context.Context, name string, content blob.Content) error {
	data, err := content.Bytes()
	if err != nil {
		return err
	}
	return d.put(name, data, true)
}

func (d directory) PutIfAbsent(_ context.Context, name string, data []byte) error {
	return d.put(name, data, false)
}

func (d directory) put(name string, data []byte, replace bool) error {
	d.server.mu.Lock()
	defer d.server.mu.Unlock()
	if _, taken := d.server.objects[d.root+name]; taken && !replace {
		return api.Errorf(api.Code_ALREADY_EXISTS, "s3://%s%s already exists", d.root, name)
	}
	d.server.objects[d.root+name] = bytes.Clone(data)
	return nil
}

func (d directory) read(name string) ([]byte, error) {
	d.server.mu.Lock()
	defer d.server.mu.Unlock()
	data, found := d.server.objects[d.root+name]
	if !found {
		return nil, api.Errorf(api.Code_NOT_FOUND, "s3://%s%s does not exist", d.root, name)
	}
	return data, nil
}

func (d directory) Get(_ context.Context, name string) ([]byte, error) {
	data, err := d.read(name)
	return bytes.Clone(data), err
}

func (d directory) GetRange(_ context.Context, name string, off, n int64) ([]byte, error) {
	if err := blob.CheckRange(off, n); err != nil {
		return nil, err
	}
	data, err := d.read(name)
	if err != nil {
		return nil, err
	}
	if off+n > int64(len(data)) {
		return nil, api.Errorf(api.Code_DAMAGED, "s3://%s%s is shorter than %d bytes", d.root, name, off+n)
	}
	return bytes.Clone(data[off : off+n]), nil
}

func (d directory) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	return blob.CopyWhole(ctx, d, name, off, n, to)
}

func (d directory) List(_ context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		var found []blob.Object
		d.server.mu.Lock()
		for path, data := range d.server.objects {
			if name, ok := strings.CutPrefix(path, d.root); ok && strings.HasPrefix(name, prefix) {
				found = append(found, blob.Object{Name: name, Size: int64(len(data)), Version: fmt.Sprint(crc32.ChecksumIEEE(data))})
			}
		}
		d.server.mu.Unlock()
		slices.SortFunc(found, func(a, b blob.Object) int { return strings.Compare(a.Name, b.Name) })
		for _, object := range found {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func (d directory) Delete(_ context.Context, names ...string) error {
	d.server.mu.Lock()
	defer d.server.mu.Unlock()
	for _, name := range names {
		delete(d.server.objects, d.root+name)
	}
	return nil
}

func (d directory) Retentions(_ context.Context, names ...string) ([]blob.Retention, error) {
	found := make([]blob.Retention, len(names))
	for i, name := range names {
		if d.server.Retention != nil {
			found[i] = d.server.Retention(name)
		}
		d.server.mu.Lock()
		if until := d.server.locks[d.root+name]; until.After(time.Now()) {
			found[i] = blob.Retention{Versioned: true, LockedUntil: until}
		}
		d.server.mu.Unlock()
	}
	return found, nil
}

func (d directory) Lock(_ context.Context, until time.Time, names ...string) error {
	for _, name := range names {
		if _, err := d.read(name); err != nil {
			return err
		}
		d.server.mu.Lock()
		if until.After(d.server.locks[d.root+name]) {
			d.server.locks[d.root+name] = until
		}
		d.server.mu.Unlock()
	}
	return nil
}
