package team

import (
	"context"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"
)

// Mesh joins every member to every other, for values that are too many to go through member 0. Its calls are
// made from one goroutine at a time, which need not be the team's. It outlives [Team.Leave].
type Mesh struct {
	index int
	links []*link // by member, and nil for this one
}

// Connect has all members make a mesh together. Each listens for a moment on a free port, at the address
// from which it has reached the team. The caller must close the mesh.
func Connect(ctx context.Context, t *Team) (*Mesh, error) {
	m := &Mesh{index: t.Index, links: make([]*link, t.Size)}
	if t.Size == 1 {
		return m, nil
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: t.links[0].conn.LocalAddr().(*net.TCPAddr).IP})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	addresses, err := Gather(ctx, t, listener.Addr().String())
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	ctx, cancel := context.WithTimeout(ctx, meetLimit)
	defer cancel()
	for i, address := range addresses[:t.Index] {
		group.Go(func() (err error) {
			m.links[i], err = t.dial(ctx, i, address)
			return err
		})
	}
	group.Go(func() error { return t.accept(ctx, listener, m.links[t.Index+1:]) })
	if err := group.Wait(); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close fails every member's present and later calls of [Swap].
func (m *Mesh) Close() {
	for _, l := range m.links {
		if l != nil {
			l.conn.Close()
		}
	}
}

// Swap gives each member its value, and returns what each has for this one. So it returns only once all
// have called it. An error closes the mesh.
func Swap[T any](m *Mesh, out []T) ([]T, error) {
	in := make([]T, len(out))
	in[m.index] = out[m.index]
	var group errgroup.Group
	for i, l := range m.links {
		if l == nil {
			continue
		}
		fail := func(err error) error {
			if err == nil {
				return nil
			}
			m.Close()
			return fmt.Errorf("lost touch with client %d: %w", i, err)
		}
		group.Go(func() error { return fail(l.out.Encode(out[i])) })
		group.Go(func() error { return fail(l.in.Decode(&in[i])) })
	}
	return in, group.Wait()
}
