// Package team lets several processes that run the same program in step pool their values.
//
// No member directs another. Each comes to the same calls of [Gather] by itself, and only data travels.
// Member 0 listens, and passes every value on to all.
package team

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallowmere/waybill/api"
)

const (
	// meetLimit is how long the members wait for each other to start.
	meetLimit   = 2 * time.Minute
	greetLimit  = 5 * time.Second
	redialAfter = 200 * time.Millisecond
)

// Config places a process in its team. The zero value is a team of one.
type Config struct {
	// Address is where member 0 listens.
	Address     string
	Index, Size int
	// Insecure lets member 0 listen beyond loopback, so that clients on several machines share a run. It is off because the
	// meeting has no authentication. Turn it on in a closed network. It has no measured gain. See journal/measurements/fleet.md.
	Insecure bool
}

// Team is one member's view. Its calls are made from one goroutine at a time.
type Team struct {
	// Index counts from 0, and Size is at least 1.
	Index, Size int

	links  []*link // for member 0, to each other member in order; for those, to member 0
	cancel context.CancelCauseFunc
}

// Join returns once every member has joined. The context that it returns ends when one of them fails
// or vanishes. The caller must call [Team.Leave].
func Join(ctx context.Context, config Config) (*Team, context.Context, error) {
	t := &Team{Index: config.Index, Size: max(config.Size, 1)}
	ctx, t.cancel = context.WithCancelCause(ctx)
	meeting, cancel := context.WithTimeout(ctx, meetLimit)
	defer cancel()
	var err error
	if t.Index > 0 {
		t.links = make([]*link, 1)
		t.links[0], err = t.dial(meeting, 0, config.Address)
	} else if t.Size > 1 {
		err = t.listen(meeting, config)
	}
	if err != nil {
		t.Leave(err)
		return nil, nil, err
	}
	for _, l := range t.links {
		go l.receive(ctx, t.cancel)
	}
	if err := t.Wait(ctx); err != nil {
		t.Leave(err)
		return nil, nil, err
	}
	return t, ctx, nil
}

func (t *Team) dial(ctx context.Context, member int, address string) (*link, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			l := newLink(conn)
			l.member = member
			return l, l.out.Encode(greeting{Index: t.Index, Size: t.Size})
		}
		select {
		case <-time.After(redialAfter):
		case <-ctx.Done():
			return nil, api.Errorf(api.Code_UNAVAILABLE, "client %d does not listen at %s: %v", member, address, err)
		}
	}
}

func (t *Team) listen(ctx context.Context, config Config) error {
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return api.Errorf(api.Code_INVALID, "invalid address to meet at: %v; write it as HOST:PORT", err)
	}
	if !address.IP.IsLoopback() && !config.Insecure {
		return api.Errorf(api.Code_REFUSED, "anyone who can reach %s could pose as a client; meet at 127.0.0.1, or pass --insecure", config.Address)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	t.links = make([]*link, t.Size-1)
	return t.accept(ctx, listener, t.links)
}

// accept fills links with those from the members after this one.
func (t *Team) accept(ctx context.Context, listener net.Listener, links []*link) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for joined := t.Index + 1; joined < t.Size; {
		conn, err := listener.Accept()
		if err != nil {
			return api.Errorf(api.Code_UNAVAILABLE, "only %d of %d clients came to %s", joined, t.Size, listener.Addr())
		}
		l := newLink(conn)
		g, err := l.greeting()
		if err != nil {
			conn.Close() // not a member
			continue
		}
		if g.Size != t.Size || g.Index <= t.Index || g.Index >= t.Size || links[g.Index-t.Index-1] != nil {
			err := api.Errorf(api.Code_INVALID, "client %d/%d does not fit among %d clients, or came twice", g.Index, g.Size, t.Size)
			l.close(err)
			return err
		}
		l.member, links[g.Index-t.Index-1] = g.Index, l
		joined++
	}
	return nil
}

// Leave ends this member's part. With an error, it ends the others' too.
func (t *Team) Leave(err error) {
	for _, l := range t.links {
		if l != nil {
			l.close(err)
		}
	}
	t.cancel(err)
}

// Fail ends the context that [Join] returned.
func (t *Team) Fail(err error) { t.cancel(err) }

// Wait returns once every member has called it.
func (t *Team) Wait(ctx context.Context) error {
	_, err := Gather(ctx, t, true)
	return err
}

// Gather returns every member's value, in order, once each has given its own.
func Gather[T any](ctx context.Context, t *Team, mine T) ([]T, error) {
	if t.Size == 1 {
		return []T{mine}, nil
	}
	encoded, err := encode(mine)
	if err != nil {
		return nil, err
	}
	values, err := t.exchange(ctx, encoded, func(all [][]byte) ([][]byte, error) { return all, nil })
	if err != nil {
		return nil, err
	}
	all := make([]T, len(values))
	for i, value := range values {
		if all[i], err = decode[T](i, value); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// Fold has member 0 add up the members' values, in order, and returns the sum to all. It is for values too large
// for every member to get all the others'.
func Fold[T any](ctx context.Context, t *Team, mine T, add func(sum, next T) T) (T, error) {
	if t.Size == 1 {
		return mine, nil
	}
	encoded, err := encode(mine)
	if err != nil {
		return mine, err
	}
	values, err := t.exchange(ctx, encoded, func(all [][]byte) ([][]byte, error) {
		sum := mine
		for i := 1; i < len(all); i++ {
			next, err := decode[T](i, all[i])
			if err != nil {
				return nil, err
			}
			sum = add(sum, next)
		}
		encoded, err := encode(sum)
		return [][]byte{encoded}, err
	})
	if err != nil {
		return mine, err
	}
	return decode[T](0, values[0])
}

// Sum adds up the members' counts.
func Sum[N int | int64 | float64](ctx context.Context, t *Team, mine N) (sum N, err error) {
	all, err := Gather(ctx, t, mine)
	for _, n := range all {
		sum += n
	}
	return sum, err
}

// Once has member 0 alone do some work, and returns its result to all.
func Once[T any](ctx context.Context, t *Team, work func() (T, error)) (result T, err error) {
	if t.Index == 0 {
		if result, err = work(); err != nil {
			return result, err
		}
	}
	all, err := Gather(ctx, t, result)
	if err != nil {
		return result, err
	}
	return all[0], nil
}

// exchange gives member 0 every member's value, and all members what it makes of those.
func (t *Team) exchange(ctx context.Context, mine []byte, digest func([][]byte) ([][]byte, error)) ([][]byte, error) {
	if t.Index > 0 {
		if err := send(t.links, mine); err != nil {
			return nil, errors.Join(context.Cause(ctx), err)
		}
		return t.links[0].next(ctx)
	}
	values := [][]byte{mine}
	for _, l := range t.links {
		theirs, err := l.next(ctx)
		if err != nil {
			return nil, err
		}
		values = append(values, theirs...)
	}
	values, err := digest(values)
	if err != nil {
		return nil, err
	}
	return values, send(t.links, values...)
}

func encode[T any](value T) ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(value)
	return encoded.Bytes(), err
}

func decode[T any](member int, encoded []byte) (value T, err error) {
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&value); err != nil {
		return value, fmt.Errorf("client %d is out of step: %w", member, err)
	}
	return value, nil
}
