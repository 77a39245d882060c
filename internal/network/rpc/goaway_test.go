package rpc

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingConn struct {
	net.Conn
	written bytes.Buffer
}

func (c *recordingConn) Write(p []byte) (int, error) { return c.written.Write(p) }

func TestCallerIsSentAwayOnlyBetweenFrames(t *testing.T) {
	const settings, data = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x00\x03\x00\x00\x00\x00\x00\x01abc"
	const all = settings + data
	for before := range len(all) + 1 {
		var under recordingConn
		conn := newPartingConn(&under)
		_, _ = conn.Write([]byte(all[:before]))
		conn.goAway()
		for _, b := range []byte(all[before:]) {
			_, _ = conn.Write([]byte{b})
		}
		want := all + goAwayFrame
		if before <= len(settings) {
			want = settings + goAwayFrame + data
		}
		require.Equal(t, want, under.written.String(), "after %d bytes", before)
	}
}
