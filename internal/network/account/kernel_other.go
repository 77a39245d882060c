//go:build !linux

package account

import "net"

func limitUnsent(net.Conn, int) {}
