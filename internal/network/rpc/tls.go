package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/waybill/internal/network/auth"
)

func (o Options) credentials() credentials.TransportCredentials {
	if o.TLS == nil {
		return insecure.NewCredentials()
	}
	return watchingTLS{credentials.NewTLS(o.TLS), o.TLS}
}

// watchingTLS makes connections that end when a certificate does.
type watchingTLS struct {
	credentials.TransportCredentials
	config *tls.Config
}

func (t watchingTLS) Clone() credentials.TransportCredentials {
	return watchingTLS{t.TransportCredentials.Clone(), t.config}
}

// ClientHandshake has the server watched until the result is closed, or raw if that is an *auth.Conn.
func (t watchingTLS) ClientHandshake(ctx context.Context, address string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	watched, ok := raw.(*auth.Conn)
	if !ok {
		watched = auth.NewConn(raw)
	}
	conn, info, err := t.TransportCredentials.ClientHandshake(ctx, address, watched)
	if err == nil {
		watched.WatchServer(t.config, info.(credentials.TLSInfo).State)
	}
	return conn, info, err
}

// ServerHandshake takes an *auth.Conn. It lets a caller whose certificate is refused hear why. That learns it only by
// reading, after it has begun to write, and closing a socket that has unread bytes resets it.
func (t watchingTLS) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	kept := &keptOpen{Conn: raw.(*auth.Conn), keeping: true}
	conn, info, err := t.TransportCredentials.ServerHandshake(kept)
	if kept.keeping = false; err != nil {
		_ = raw.SetReadDeadline(time.Now().Add(lingerTime))
		_, _ = io.Copy(io.Discard, raw)
	}
	return conn, info, err
}

// keptOpen ignores Close for a time. gRPC closes a connection whose handshake has failed anyway.
type keptOpen struct {
	*auth.Conn
	keeping bool
}

func (c *keptOpen) Close() error {
	if c.keeping {
		return nil
	}
	return c.Conn.Close()
}
