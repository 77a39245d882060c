package importer_test

import (
	"context"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/network/socket"
)

type watchedConn struct {
	net.Conn
	beforeWrite func(bytes int)
}

func (c watchedConn) Write(b []byte) (int, error) {
	c.beforeWrite(len(b))
	return c.Conn.Write(b)
}

// P6. The file has been read whole, and its one row is on its way, when the connection breaks.
func TestFileThatIsReadAgainMustBeTheSame(t *testing.T) {
	e := start(t, 1)
	value := strings.Repeat("v", 500_000)
	for _, rewritten := range []bool{true, false} {
		path := e.file("rows.csv", "key,value\nk,"+value+"\n")
		var sent atomic.Int64
		var once sync.Once
		db, err := waybill.Open(e.ctx, e.cluster.Endpoints(), waybill.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := socket.Dial(ctx, addr)
			return watchedConn{conn, func(bytes int) {
				if sent.Add(int64(bytes)) < 100_000 {
					return
				}
				once.Do(func() {
					conn.Close()
					if rewritten {
						_ = os.WriteFile(path, []byte("key,value\nk,half"), 0o600)
					}
				})
			}}, err
		}))
		require.NoError(t, err)
		_, err = db.ImportFiles(e.ctx, []string{path}, waybill.ImportOptions{})
		db.Close()
		if rewritten {
			require.ErrorContains(t, err, "changed")
			require.Empty(t, e.state())
		} else {
			require.NoError(t, err)
			require.Equal(t, map[string]string{"k": value}, e.state())
		}
	}
}
