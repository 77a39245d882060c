package system

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/tallowmere/waybill/internal/programs/dev"
)

// startDelayingProxy passes connections on to a target, and their bytes late, until the listener is closed.
func startDelayingProxy(address, target string, roundTrip time.Duration) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go relay(caller, target, roundTrip)
		}
	}()
	return listener, nil
}

func relay(caller net.Conn, target string, roundTrip time.Duration) {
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
			to, flush := dev.Delayed(ends[1], roundTrip/2)
			defer flush()
			_, _ = io.Copy(to, ends[0]) // Either end sees the connection close.
		}()
	}
	<-ctx.Done()
}
