package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
)

// A certificates directory has NAME.crt and NAME.key for some of these names. Only the machine that makes
// certificates needs the authority's key.
const (
	AuthorityName = "ca"
	NodeName      = "node"
	BlobName      = "blob"
	ClientName    = "client"
	// secretName is what Kubernetes and cert-manager call the one pair in a secret, whatever its role.
	secretName = "tls"
)

// Certs is a certificate and the authorities that it trusts. The files are read again for each new
// connection, and every second while one is open, so they can be replaced without a restart.
type Certs struct {
	dir, name string

	mu sync.Mutex
	// last stays in use while the files are unreadable or half replaced.
	last   material
	readAt time.Time
	// ending holds, by holder, the peers' certificates that are near their end.
	ending map[string]*x509.Certificate
	// revoked has the serial numbers that the cluster refuses.
	revoked map[string]bool
	// callers has the holder of the certificate that was shown on each open connection from a caller.
	callers map[*Conn]Caller
	memory  *revokedMemory
}

type material struct {
	own tls.Certificate
	authorities
	// revoked has those in RevokedFile.
	revoked map[string]bool
}

// authorities is one content of their file.
type authorities struct {
	bundle []byte
	roots  *x509.CertPool
	// verified has the ends of certificates that were found good under them. Certs.mu guards it.
	verified map[shown]time.Time
}

// Load reads the authorities, and the certificate with the given name, from a directory. A node's
// certificate stands in for one that is missing, so that commands and a blob server run on a node's machine.
func Load(dir, name string) (*Certs, error) {
	for _, standIn := range []string{NodeName, secretName} {
		if !has(dir, name) && has(dir, standIn) {
			name = standIn
		}
	}
	first, err := read(dir, name)
	if err != nil {
		return nil, api.Errorf(api.Code_INVALID, "cannot use the certificates in %s: %v; make them with 'waybill cert create'", dir, err)
	}
	return &Certs{dir: dir, name: name, last: first, ending: map[string]*x509.Certificate{}, callers: map[*Conn]Caller{}}, nil
}

func has(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name+".crt"))
	return err == nil
}

func read(dir, name string) (m material, err error) {
	if m.own, err = loadPair(dir, name); err != nil {
		return m, err
	}
	m.authorities, err = readAuthorities(dir)
	return m, err
}

func readAuthorities(dir string) (authorities, error) {
	bundle, err := os.ReadFile(filepath.Join(dir, AuthorityName+".crt"))
	a := authorities{bundle, x509.NewCertPool(), map[shown]time.Time{}}
	if err == nil && !a.roots.AppendCertsFromPEM(bundle) {
		err = errors.New(AuthorityName + ".crt holds no certificate")
	}
	return a, err
}

func loadPair(dir, name string) (tls.Certificate, error) {
	return tls.LoadX509KeyPair(filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key"))
}

func (c *Certs) current() material { return c.readWithin(0) }

// readWithin returns what the files held no longer ago than age.
func (c *Certs) readWithin(age time.Duration) material {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) < age {
		return c.last
	}
	c.readAt = time.Now()
	if own, err := loadPair(c.dir, c.name); err == nil {
		c.last.own = own
	}
	if a, err := readAuthorities(c.dir); err == nil && !bytes.Equal(a.bundle, c.last.bundle) {
		c.last.authorities = a
	}
	if serials, err := readRevoked(c.dir); err == nil {
		c.last.revoked = c.memory.with(serials)
	}
	return c.last
}

// Server returns the settings for a listener whose connections come from [NewConn]. A caller may come with no certificate, and is then Nobody.
func (c *Certs) Server() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		conn, ok := hello.Conn.(watched)
		if !ok {
			return nil, fmt.Errorf("a %T would outlast its certificate", hello.Conn)
		}
		m := c.current()
		return &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{m.own},
			ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: m.roots, SessionTicketsDisabled: true,
			VerifyConnection: func(state tls.ConnectionState) error { return c.admit(conn.base(), state, m.own.Leaf) },
		}, nil
	}}
}

// Client returns the settings for a connection to a node.
func (c *Certs) Client() *tls.Config {
	config := c.caller(func(conn tls.ConnectionState) error { return c.verifyRole(conn, Node) })
	config.MinVersion = tls.VersionTLS13
	return config
}

// BlobClient returns the settings for a connection to the blob storage at host. That is either the cluster's
// own blob server, or one whose certificate the system trusts for that host.
func (c *Certs) BlobClient(host string) *tls.Config {
	config := c.caller(func(conn tls.ConnectionState) error {
		if c.verifyRole(conn, Blob, Node) == nil {
			if !conn.HandshakeComplete {
				c.remember(conn.PeerCertificates[0])
			}
			return nil
		}
		_, err := c.trust(conn, purpose{x509.ExtKeyUsageServerAuth, host})
		return err
	})
	config.ServerName = host
	return config
}

func (c *Certs) caller(verifyServer func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return new(c.current().own), nil
		},
		// The built-in check could only use the authorities of this moment. verifyServer takes its place.
		InsecureSkipVerify: true,
		VerifyConnection:   verifyServer,
	}
}

func (c *Certs) verifyRole(conn tls.ConnectionState, roles ...Role) error {
	if role := roleIn(conn.PeerCertificates[0]); !slices.Contains(roles, role) {
		return fmt.Errorf("the server's certificate has the role %s, not %s", role, roles[0])
	}
	_, err := c.trust(conn, asServer)
	return err
}
