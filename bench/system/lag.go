package system

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// startLaggingProxy passes connections on to a target, and their bytes late, until the listener is closed.
func startLaggingProxy(address, target string, lag time.Duration) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go relay(caller, target, lag)
		}
	}()
	return listener, nil
}

func relay(caller net.Conn, target string, lag time.Duration) {
	defer caller.Close()
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer callee.Close()
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	for _, ends := range [][2]net.Conn{{caller, callee}, {callee, caller}} {
		go func() {
			defer hangUp()
			_, _ = io.Copy(ends[1], dev.Lagging(ctx, ends[0], lag)) // Either end sees the connection close.
		}()
	}
	<-ctx.Done()
}
