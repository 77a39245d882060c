package dev

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// echoNodes returns nodes behind proxies that echo what they are sent. The first one is played by
// this process, so the test's own connections count as that node's.
func echoNodes(t *testing.T, count int) (*network, []*Node) {
	p, err := freePorts(count)
	require.NoError(t, err)
	var nodes []*Node
	for i := range count {
		n := &Node{Process: &Process{}, Address: p.address(nodeBlock, i), listen: p.address(proxiedBlock, i)}
		listener, err := net.Listen("tcp", n.listen)
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() {
					defer conn.Close()
					_, _ = io.Copy(conn, conn)
				}()
			}
		}()
		nodes = append(nodes, n)
	}
	nodes[0].latest.Store(&run{process: &os.Process{Pid: os.Getpid()}})
	w, err := startNetwork(nodes, 0)
	require.NoError(t, err)
	t.Cleanup(w.close)
	return w, nodes
}

func sendTo(t *testing.T, n *Node) net.Conn {
	conn, err := net.Dial("tcp", n.Address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = conn.Write([]byte("x"))
	require.NoError(t, err)
	return conn
}

func awaitEcho(conn net.Conn, limit time.Duration) error {
	if err := conn.SetReadDeadline(time.Now().Add(limit)); err != nil {
		return err
	}
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestCutOffHoldsOnlyThatNodesTraffic(t *testing.T) {
	w, nodes := echoNodes(t, 3)
	established := sendTo(t, nodes[1])
	require.NoError(t, awaitEcho(established, time.Minute))

	heal, err := w.cutOff(nodes[1])
	require.NoError(t, err)
	_, err = w.cutOff(nodes[2])
	require.Error(t, err)
	_, err = established.Write([]byte("x"))
	require.NoError(t, err)
	held := []net.Conn{established, sendTo(t, nodes[1])}
	require.NoError(t, awaitEcho(sendTo(t, nodes[2]), time.Minute))
	for _, conn := range held {
		require.ErrorIs(t, awaitEcho(conn, 200*time.Millisecond), os.ErrDeadlineExceeded)
	}
	heal()
	for _, conn := range held {
		require.NoError(t, awaitEcho(conn, time.Minute))
	}
}

func TestCutOffAlsoHoldsWhatTheNodeSends(t *testing.T) {
	w, nodes := echoNodes(t, 2)
	heal, err := w.cutOff(nodes[0])
	require.NoError(t, err)
	outgoing := sendTo(t, nodes[1])
	require.ErrorIs(t, awaitEcho(outgoing, 500*time.Millisecond), os.ErrDeadlineExceeded)
	heal()
	require.NoError(t, awaitEcho(outgoing, time.Minute))
}
