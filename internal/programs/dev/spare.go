package dev

import (
	"cmp"
	"errors"
	"fmt"
	"net"
)

// SparePorts hands out ports one at a time, for a cluster that is laid out by hand. They are from hundreds that it has
// claimed, so no other cluster picks one before its process has started, or while that is down.
type SparePorts struct {
	// Next is the port to try, or zero for any.
	Next    int
	claimed []ports
}

// Listen takes the next port that is free.
func (s *SparePorts) Listen() (listener net.Listener, err error) {
	for range 200 {
		port := cmp.Or(s.Next, anyHundred())
		if s.Next = port + 1; port%100 == 0 {
			hundred := ports{first: port}
			if err = hundred.claim(); err != nil {
				s.Next = port + 100
				continue
			}
			s.claimed = append(s.claimed, hundred)
		}
		if listener, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil {
			return listener, nil
		}
	}
	return nil, errors.Join(errors.New("no port is free"), err)
}

// Release lets other clusters have the ports.
func (s *SparePorts) Release() {
	for _, hundred := range s.claimed {
		hundred.release()
	}
}
