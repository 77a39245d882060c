package route

import (
	"context"

	"google.golang.org/grpc"
)

// watchedTries is how often a call leaves a silent node. After that the network may just be slow.
const watchedTries = 3

// NextWatched is Next for a call that is safe to repeat. The call
// fails with UNAVAILABLE as soon as its node falls silent, so that the next try can go to another.
func (o *Round) NextWatched(ctx context.Context) (grpc.ClientConnInterface, error) {
	conn, err := o.Next(ctx)
	if plain, ok := conn.(nodeConn); ok && o.tries <= watchedTries {
		return watchedConn{plain}, nil
	}
	return conn, err
}

type watchedConn struct{ nodeConn }

// watch returns the context for a call, and a function to pass the call's end through.
func (c watchedConn) watch(ctx context.Context) (_ context.Context, end func(error) error, err error) {
	s, err := c.link.await(ctx)
	if err != nil {
		return nil, nil, err
	}
	watched, release := s.watch(ctx)
	context.AfterFunc(watched, release) // a stream may be left unfinished
	return watched, func(err error) error {
		defer release()
		if err != nil && watched.Err() != nil && ctx.Err() == nil {
			return c.link.errorf("does not answer")
		}
		return err
	}, nil
}

func (c watchedConn) Invoke(ctx context.Context, method string, req, resp any, options ...grpc.CallOption) error {
	ctx, end, err := c.watch(ctx)
	if err != nil {
		return err
	}
	return end(c.nodeConn.Invoke(ctx, method, req, resp, options...))
}

func (c watchedConn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	ctx, end, err := c.watch(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := c.nodeConn.NewStream(ctx, desc, method, options...)
	if err != nil {
		return nil, end(err)
	}
	return watchedStream{stream, end}, nil
}

type watchedStream struct {
	grpc.ClientStream
	end func(error) error
}

func (s watchedStream) RecvMsg(m any) error {
	if err := s.ClientStream.RecvMsg(m); err != nil {
		return s.end(err)
	}
	return nil
}
