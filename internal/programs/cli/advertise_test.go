package cli

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultAdvertise(t *testing.T) {
	other, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer other.Close()
	name, err := os.Hostname()
	require.NoError(t, err)
	bound, join := &net.TCPAddr{Port: 7400}, []string{other.LocalAddr().String()}
	require.Equal(t, "db1:7400", defaultAdvertise("db1:0", bound, join))
	require.Equal(t, "127.0.0.1:7400", defaultAdvertise("0.0.0.0:7400", bound, join))
	require.Equal(t, name+":7400", defaultAdvertise(":7400", bound, nil))
}
