package socket

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pair returns a Conn, TLS over it, and the other end of that.
func pair(t *testing.T) (c *Conn, near, far *tls.Conn) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })

	c, far = New(dialled), tls.Server(accepted, certified.TLS)
	near = tls.Client(c, &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"})
	greeted := make(chan error)
	go func() { greeted <- far.HandshakeContext(t.Context()) }()
	require.NoError(t, near.HandshakeContext(t.Context()))
	require.NoError(t, <-greeted)
	return c, near, far
}

func moreThanASocketHolds() []byte {
	data := make([]byte, 32<<20)
	rand.Read(data)
	return data
}

func TestWritesWaitForNoReaderAndKeepTheirOrder(t *testing.T) {
	c, near, far := pair(t)
	sent, drained := moreThanASocketHolds(), make(chan struct{})
	_, err := near.Write(sent)
	require.NoError(t, err)
	require.True(t, c.Congested())
	c.OnDrained(func() { close(drained) })
	got := make([]byte, len(sent))
	_, err = io.ReadFull(far, got)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, got))
	<-drained
	require.False(t, c.Congested())
}

func TestPollsAloneTakeInAllThatComesAndThenItsEnd(t *testing.T) {
	c, near, far := pair(t)
	sent := moreThanASocketHolds()
	var got bytes.Buffer
	take := func() error {
		_, err := io.CopyN(&got, near, 1<<30)
		return err
	}
	c.setTake(take)
	c.Poll()
	require.NoError(t, c.readErr, "nothing has come yet")
	go func() {
		_, err := far.Write(sent)
		assert.NoError(t, err)
		far.Close()
	}()
	for began := time.Now(); c.readErr == nil && time.Since(began) < time.Minute; {
		c.Poll()
	}
	require.True(t, bytes.Equal(sent, got.Bytes()))
	require.ErrorIs(t, c.Serve(take), io.EOF)
}
