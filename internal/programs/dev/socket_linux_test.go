package dev

import (
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSocketIsFoundByItsPorts(t *testing.T) {
	_, nodes := echoNodes(t, 1)
	conn := sendTo(t, nodes[0])
	file, err := conn.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	from, to := port(conn.LocalAddr()), port(conn.RemoteAddr())
	_, err = askInode(from, to)
	t.Log("asking the kernel:", err)
	require.Equal(t, fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino), socketInode(from, to))
	require.Empty(t, socketInode(from, from))
}
