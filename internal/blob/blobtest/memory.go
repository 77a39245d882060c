// Package blobtest provides an in-memory blob store that can be made to fail, for tests and the
// simulator.
package blobtest

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/blob"
)

// Op names a method of [blob.Store].
type Op string

// The operations that a [Fault] sees.
const (
	OpPut         Op = "put"
	OpPutIfAbsent Op = "put-if-absent"
	OpGet         Op = "get"
	OpGetRange    Op = "get-range"
	OpList        Op = "list"
	OpDelete      Op = "delete"
)

// Call is one operation on its way to or from a [Memory].
type Call struct {
	Op Op
	// Path is BUCKET/PATH/NAME; Name is the part that the caller passed.
	Path, Name string
	// Applied is false before the operation and true after it. An error returned then is a lost reply.
	Applied bool
}

// Fault is called before and after every operation, with no lock held. It may block to model a
// slow server. An error that it returns becomes the operation's.
type Fault func(ctx context.Context, call Call) error

// Unreachable is the error of a server that does not answer.
func Unreachable() error { return api.Errorf(api.Code_UNAVAILABLE, "the blob server does not answer") }

// Memory is a blob server in memory. It holds any number of buckets and ignores a URL's endpoint.
type Memory struct {
	mu      sync.Mutex
	objects map[string][]byte
	fault   Fault
}

// NewMemory returns an empty server.
func NewMemory() *Memory { return &Memory{objects: map[string][]byte{}} }

// Open is a [blob.Opener].
func (m *Memory) Open(_ context.Context, url string) (blob.Store, error) {
	loc, err := blob.ParseURL(url)
	if err != nil {
		return nil, err
	}
	return &directory{server: m, root: loc.Bucket + "/" + loc.Key("")}, nil
}

// Store returns the directory s3://test, for tests that need only one.
func (m *Memory) Store() blob.Store { return &directory{server: m, root: "test/"} }

// SetFault replaces the fault; nil removes it.
func (m *Memory) SetFault(fault Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

type directory struct {
	server *Memory
	root   string
}

// do runs one operation under the server's lock, between the two calls of the fault.
func (d *directory) do(ctx context.Context, op Op, name string, apply func(path string) error) error {
	if op != OpList {
		if err := blob.CheckName(name); err != nil {
			return err
		}
	}
	call := Call{Op: op, Path: d.root + name, Name: name}
	if err := d.inject(ctx, call); err != nil {
		return err
	}
	d.server.mu.Lock()
	result := apply(call.Path)
	d.server.mu.Unlock()
	call.Applied = true
	if err := d.inject(ctx, call); err != nil {
		return err
	}
	return result
}

func (d *directory) inject(ctx context.Context, call Call) error {
	if err := ctx.Err(); err != nil {
		return api.AsError(err)
	}
	d.server.mu.Lock()
	fault := d.server.fault
	d.server.mu.Unlock()
	if fault == nil {
		return nil
	}
	return fault(ctx, call)
}

func (d *directory) Put(ctx context.Context, name string, data []byte) error {
	return d.do(ctx, OpPut, name, func(path string) error {
		d.server.objects[path] = bytes.Clone(data)
		return nil
	})
}

func (d *directory) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return d.do(ctx, OpPutIfAbsent, name, func(path string) error {
		if _, taken := d.server.objects[path]; taken {
			return api.Errorf(api.Code_ALREADY_EXISTS, "s3://%s already exists", path)
		}
		d.server.objects[path] = bytes.Clone(data)
		return nil
	})
}

// read returns the stored bytes themselves, which are never changed in place.
func (d *directory) read(ctx context.Context, op Op, name string) (data []byte, err error) {
	err = d.do(ctx, op, name, func(path string) error {
		var found bool
		if data, found = d.server.objects[path]; !found {
			return api.Errorf(api.Code_NOT_FOUND, "s3://%s does not exist", path)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (d *directory) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := d.read(ctx, OpGet, name)
	return bytes.Clone(data), err
}

func (d *directory) GetRange(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if err := blob.CheckRange(off, n); err != nil {
		return nil, err
	}
	data, err := d.read(ctx, OpGetRange, name)
	if err != nil {
		return nil, err
	}
	if off+n > int64(len(data)) {
		return nil, api.Errorf(api.Code_DAMAGED, "s3://%s%s is shorter than %d bytes", d.root, name, off+n)
	}
	return bytes.Clone(data[off : off+n]), nil
}

func (d *directory) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		var found []blob.Object
		err := d.do(ctx, OpList, prefix, func(prefix string) error {
			for path, data := range d.server.objects {
				if strings.HasPrefix(path, prefix) {
					found = append(found, blob.Object{Name: path[len(d.root):], Size: int64(len(data))})
				}
			}
			return nil
		})
		if err != nil {
			yield(blob.Object{}, err)
			return
		}
		slices.SortFunc(found, func(a, b blob.Object) int { return strings.Compare(a.Name, b.Name) })
		for _, object := range found {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func (d *directory) Delete(ctx context.Context, name string) error {
	return d.do(ctx, OpDelete, name, func(path string) error {
		delete(d.server.objects, path)
		return nil
	})
}
