package reactor

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// adopted returns a connection that a reactor has adopted, and its other end.
func adopted(t *testing.T) (*Conn, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	other, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	own, err := listener.Accept()
	require.NoError(t, err)
	r, c := New(), NewConn(own)
	r.Adopt(c)
	t.Cleanup(func() {
		_, _ = c.Close(), other.Close()
		require.Eventually(t, r.atRest, time.Minute, time.Millisecond)
	})
	return c, other
}

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func readLent(c *Conn) (_ []byte, err error) {
	var got bytes.Buffer
	c.Lend(Requests, func() bool {
		_, err = got.ReadFrom(c)
		return errors.Is(err, ErrEmpty)
	})
	return got.Bytes(), err
}

func TestLentConnectionGetsAllBytesAndTheEndThatCameWithThem(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, turnBytes, 100 * turnBytes} {
		c, other := adopted(t)
		sent := noise(size)
		go func() {
			_, err := other.Write(sent)
			assert.NoError(t, errors.Join(err, other.Close()))
		}()
		got, err := readLent(c)
		require.NoError(t, err)
		require.True(t, bytes.Equal(sent, got))
	}
}

func TestOfferKeepsWhatDoesNotFitAndOrderHolds(t *testing.T) {
	t.Parallel()
	c, other := adopted(t)
	sent := noise(32 << 20)
	for _, part := range [][]byte{sent[:len(sent)-9], sent[len(sent)-9:]} {
		require.False(t, c.Offer(func() { _, _ = c.Write(part) }))
	}
	go func() { assert.NoError(t, errors.Join(c.Drain(), c.Close())) }()
	got, err := io.ReadAll(other)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, got))
}

func TestCloseEndsWhateverWaits(t *testing.T) {
	t.Parallel()
	for _, wait := range []func(*Conn) error{
		func(c *Conn) error { _, err := readLent(c); return err },
		func(c *Conn) error { _, err := c.Read(make([]byte, 1)); return err },
		func(c *Conn) error { _, err := c.Write(make([]byte, 32<<20)); return err },
	} {
		c, _ := adopted(t)
		time.AfterFunc(20*time.Millisecond, func() { _ = c.Close() })
		require.ErrorIs(t, wait(c), net.ErrClosed)
	}
}

func TestReactorThatHasComeToRestHearsSocketsTasksAndTimers(t *testing.T) {
	t.Parallel()
	c, other := adopted(t)
	if c.reactor == nil {
		t.Skip("this system has no poller")
	}
	heard := make(chan struct{}, 1)
	task := c.reactor.NewTask(Requests, func() { heard <- struct{}{} })
	go c.Lend(Requests, func() bool {
		n, err := c.Read(make([]byte, 2))
		if n > 0 {
			task.Wake()
		}
		return err == nil || errors.Is(err, ErrEmpty)
	})
	for range 3 {
		for _, stir := range []func(){task.Wake, func() { task.WakeAfter(10 * time.Millisecond) }, func() { _, _ = other.Write([]byte{1}) }} {
			time.Sleep(60 * time.Millisecond)
			stir()
			<-heard
		}
	}
}
