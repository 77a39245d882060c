package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/network/socket"
)

const (
	// lookupWait is how long a connection waits for a name whose last address is known.
	lookupWait = 300 * time.Millisecond
	// slowLookup bounds the lookup that then goes on without it.
	slowLookup = 30 * time.Second
)

var errSlowLookup = errors.New("the resolver does not answer")

// LastAddresses remembers where each name last led, so that an outage of the resolver stops no request. Another node
// may be there by now, as at any address, so it is for callers that check whom they reach. The zero value is ready for use.
type LastAddresses struct {
	// Both are by HOST:PORT. worked has addresses, and failures the errors of the latest lookups.
	worked, failures sync.Map
}

// Failure returns why the latest lookup of an address failed, if it did. l may be nil.
func (l *LastAddresses) Failure(address string) (err error) {
	if l != nil {
		failure, _ := l.failures.Load(address)
		err, _ = failure.(error)
	}
	return err
}

func (o Options) dial(ctx context.Context, address string) (net.Conn, error) {
	connect, l := o.Dial, o.Last
	if connect == nil {
		connect = socket.Dial
	}
	if l == nil || !o.LooksUp(address) {
		return connect(ctx, address)
	}
	if last, known := l.worked.Load(address); known {
		if failure := o.confirm(ctx, address, last.(string)); failure != nil {
			conn, err := connect(ctx, last.(string))
			if err != nil {
				return nil, fmt.Errorf("%s could not be looked up (%w), nor reached where it last was: %w", address, failure, err)
			}
			return conn, nil
		}
	}
	conn, err := connect(ctx, address)
	if unknown, ok := errors.AsType[*net.DNSError](err); ok {
		l.failures.Store(address, error(unknown))
	} else {
		l.failures.Delete(address)
	}
	if err == nil {
		l.worked.Store(address, conn.RemoteAddr().String())
	}
	return conn, err
}

// confirm fails if a name cannot be looked up promptly. An answer that lacks the last address has that forgotten, however late
// it comes, or a slow resolver would hide a move for good.
func (o Options) confirm(ctx context.Context, address, last string) (failure error) {
	answer := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), slowLookup)
		defer cancel()
		v4, v6, err := o.lookUp(ctx, address)
		if err == nil && !slices.Contains(append(v4, v6...), last) {
			o.Last.worked.CompareAndDelete(address, last)
		}
		answer <- err
	}()
	select {
	case failure = <-answer:
	case <-time.After(lookupWait):
		failure = errSlowLookup
	}
	if failure != nil {
		o.Last.failures.Store(address, failure)
	}
	return failure
}
