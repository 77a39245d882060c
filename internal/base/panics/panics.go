// Package panics keeps a bug in a job's code from ending the node that runs it.
//
// A job is stored, and its tasks go to any node, so a panic would end each in turn. A [Group] brings a panic back to the goroutine
// that waits for it, where [Catch] can make it an error. Code that applies a range's log must use neither.
package panics

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Panic is one that was caught.
type Panic struct {
	value any
	stack []byte
}

func (p *Panic) Error() string {
	return fmt.Sprintf("the job met a bug, and its node's log has the details: %v", p.value)
}

// resumed is what a Group panics with. If nothing catches it, the crash shows where it began.
type resumed struct{ first *Panic }

func (r resumed) String() string { return fmt.Sprintf("%v\n\n%s", r.first.value, r.first.stack) }

// Catch returns do's error, or its panic as a *Panic.
func Catch(do func() error) error {
	caught, err := catch(do)
	if caught != nil {
		return caught
	}
	return err
}

func catch(do func() error) (caught *Panic, err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case resumed:
			caught = value.first
		default:
			caught = &Panic{value, debug.Stack()}
		}
	}()
	return nil, do()
}

// Logged is Catch, and logs where a panic began.
func Logged(log *slog.Logger, do func() error) error {
	err := Catch(do)
	if p, ok := errors.AsType[*Panic](err); ok {
		log.Error("job panicked", "panic", p.value, "stack", string(p.stack))
	}
	return err
}

// Caused reports whether an error comes from a panic on this node.
func Caused(err error) bool { return errors.As(err, new(*Panic)) }

// Group is an errgroup.Group whose Wait panics if any of its goroutines has. An error would not do, since some callers
// pass over those, and would go on with half a result.
type Group struct {
	plain errgroup.Group
	// cancelling, unless nil, is used in place of plain.
	cancelling *errgroup.Group
	first      atomic.Pointer[Panic]
}

// WithContext is errgroup.WithContext. A panic ends the context too.
func WithContext(ctx context.Context) (*Group, context.Context) {
	cancelling, ctx := errgroup.WithContext(ctx)
	return &Group{cancelling: cancelling}, ctx
}

func (g *Group) inner() *errgroup.Group { return cmp.Or(g.cancelling, &g.plain) }

// SetLimit is that of errgroup.
func (g *Group) SetLimit(n int) { g.inner().SetLimit(n) }

// Go is that of errgroup.
func (g *Group) Go(do func() error) {
	g.inner().Go(func() error {
		caught, err := catch(do)
		if caught == nil {
			return err
		}
		g.first.CompareAndSwap(nil, caught)
		return caught
	})
}

// Wait is that of errgroup. Only its first call panics, so that one in a cleanup goes through.
func (g *Group) Wait() error {
	err := g.inner().Wait()
	if first := g.first.Swap(nil); first != nil {
		panic(resumed{first})
	}
	return err
}
