package blobtest

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"iter"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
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
	OpLock        Op = "lock"
)

// Call is one operation on its way to or from a [Faulty].
type Call struct {
	Op Op
	// Path is BUCKET/PATH/NAME; Name is the part that the caller passed.
	Path, Name string
	// Data is a copy of what a PutIfAbsent sends.
	Data []byte
	// Applied is false before the operation and true after it. An error returned then is a lost reply.
	Applied bool
}

// Fault is called before and after every operation, with no lock held. It may block to model a
// slow server. An error that it returns becomes the operation's.
type Fault func(ctx context.Context, call Call) error

// Unreachable is the error of a server that does not answer.
func Unreachable() error { return api.Errorf(api.Code_UNAVAILABLE, "the blob server does not answer") }

// Faulty is a blob server whose operations can be made to fail.
type Faulty struct {
	open blob.Opener

	mu    sync.Mutex
	fault Fault
}

// NewFaulty stands in front of the stores that open gives.
func NewFaulty(open blob.Opener) *Faulty { return &Faulty{open: open} }

// Open is a [blob.Opener].
func (f *Faulty) Open(ctx context.Context, url string) (blob.Store, error) {
	loc, err := blob.ParseURL(url)
	if err != nil {
		return nil, err
	}
	store, err := f.open(ctx, url)
	if err != nil {
		return nil, err
	}
	return &faultyStore{f, store, loc.Bucket + "/" + loc.Key("")}, nil
}

// Store returns the directory s3://test, for tests that need only one.
func (f *Faulty) Store() blob.Store {
	store, err := f.Open(context.Background(), "s3://test")
	if err != nil {
		panic(err)
	}
	return store
}

// SetFault replaces the fault; nil removes it.
func (f *Faulty) SetFault(fault Fault) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.fault = fault
}

func (f *Faulty) inject(ctx context.Context, call Call) error {
	if err := ctx.Err(); err != nil {
		return api.AsError(err)
	}
	f.mu.Lock()
	fault := f.fault
	f.mu.Unlock()
	if fault == nil {
		return nil
	}
	return fault(ctx, call)
}

type faultyStore struct {
	server *Faulty
	store  blob.Store
	root   string
}

// do runs one operation between the two calls of the fault.
func (s *faultyStore) do(ctx context.Context, op Op, name string, data []byte, apply func() error) error {
	if op != OpList {
		if err := blob.CheckName(name); err != nil {
			return err
		}
	}
	call := Call{Op: op, Path: s.root + name, Name: name, Data: data}
	if err := s.server.inject(ctx, call); err != nil {
		return err
	}
	result := apply()
	call.Applied = true
	if err := s.server.inject(ctx, call); err != nil {
		return err
	}
	return result
}

func (s *faultyStore) Put(ctx context.Context, name string, data []byte) error {
	return s.do(ctx, OpPut, name, nil, func() error { return s.store.Put(ctx, name, data) })
}

func (s *faultyStore) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return s.do(ctx, OpPutIfAbsent, name, bytes.Clone(data), func() error { return s.store.PutIfAbsent(ctx, name, data) })
}

func (s *faultyStore) PutContent(ctx context.Context, name string, content blob.Content) error {
	return s.do(ctx, OpPut, name, nil, func() error { return s.store.PutContent(ctx, name, content) })
}

// Delete shows each name to the fault. Those before one that fails are deleted.
func (s *faultyStore) Delete(ctx context.Context, names ...string) (failure error) {
	show := func(name string, applied bool) error {
		return s.server.inject(ctx, Call{Op: OpDelete, Path: s.root + name, Name: name, Applied: applied})
	}
	for i, name := range names {
		failure = blob.CheckName(name)
		if failure == nil {
			failure = show(name, false)
		}
		if failure != nil {
			names = names[:i]
			break
		}
	}
	result := s.store.Delete(ctx, names...)
	for _, name := range names {
		if err := show(name, true); err != nil {
			return err
		}
	}
	return cmp.Or(failure, result)
}

func (s *faultyStore) Retentions(ctx context.Context, names ...string) ([]blob.Retention, error) {
	return s.store.Retentions(ctx, names...)
}

func (s *faultyStore) Lock(ctx context.Context, until time.Time, names ...string) error {
	for _, name := range names {
		if err := s.do(ctx, OpLock, name, nil, func() error { return s.store.Lock(ctx, until, name) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *faultyStore) CopyRange(ctx context.Context, name string, off, n int64, to io.WriterAt) error {
	return s.do(ctx, OpGetRange, name, nil, func() error { return s.store.CopyRange(ctx, name, off, n, to) })
}

func (s *faultyStore) Get(ctx context.Context, name string) ([]byte, error) {
	return s.read(ctx, OpGet, name, func() ([]byte, error) { return s.store.Get(ctx, name) })
}

func (s *faultyStore) GetRange(ctx context.Context, name string, off, n int64) ([]byte, error) {
	return s.read(ctx, OpGetRange, name, func() ([]byte, error) { return s.store.GetRange(ctx, name, off, n) })
}

func (s *faultyStore) read(ctx context.Context, op Op, name string, get func() ([]byte, error)) (data []byte, err error) {
	err = s.do(ctx, op, name, nil, func() (err error) {
		data, err = get()
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (s *faultyStore) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		var found []blob.Object
		err := s.do(ctx, OpList, prefix, nil, func() error {
			for object, err := range s.store.List(ctx, prefix) {
				if err != nil {
					return err
				}
				found = append(found, object)
			}
			return nil
		})
		if err != nil {
			yield(blob.Object{}, err)
			return
		}
		for _, object := range found {
			if !yield(object, nil) {
				return
			}
		}
	}
}
