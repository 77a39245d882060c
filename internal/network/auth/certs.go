package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
)

// A certificates directory has NAME.crt and NAME.key for some of these names. Only the machine that makes
// certificates needs the authority's key.
const (
	AuthorityName = "ca"
	NodeName      = "node"
	BlobName      = "blob"
	ClientName    = "client"
)

// Certs is a certificate and the authorities that it trusts. The files are read again for each new
// connection, so they can be replaced without a restart.
type Certs struct {
	dir, name string

	mu sync.Mutex
	// last stays in use while the files are unreadable or half replaced.
	last material
	// ending holds, by holder, the peers' certificates that are near their end.
	ending map[string]*x509.Certificate
}

type material struct {
	own   tls.Certificate
	roots *x509.CertPool
}

// Load reads the authorities, and the certificate with the given name, from a directory. A node's
// certificate stands in for one that is missing, so that commands and a blob server run on a node's machine.
func Load(dir, name string) (*Certs, error) {
	if !has(dir, name) && has(dir, NodeName) {
		name = NodeName
	}
	first, err := read(dir, name)
	if err != nil {
		return nil, api.Errorf(api.Code_INVALID, "cannot use the certificates in %s: %v; make them with 'waybill cert create'", dir, err)
	}
	return &Certs{dir: dir, name: name, last: first, ending: map[string]*x509.Certificate{}}, nil
}

func has(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name+".crt"))
	return err == nil
}

func read(dir, name string) (m material, err error) {
	if m.own, err = loadPair(dir, name); err != nil {
		return m, err
	}
	bundle, err := os.ReadFile(filepath.Join(dir, AuthorityName+".crt"))
	if err != nil {
		return m, err
	}
	if m.roots = x509.NewCertPool(); !m.roots.AppendCertsFromPEM(bundle) {
		return m, errors.New(AuthorityName + ".crt holds no certificate")
	}
	return m, nil
}

func loadPair(dir, name string) (tls.Certificate, error) {
	return tls.LoadX509KeyPair(filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key"))
}

func (c *Certs) current() material {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m, err := read(c.dir, c.name); err == nil {
		c.last = m
	}
	return c.last
}

// Server returns the settings for a listener. A caller may come with no certificate, and is then Nobody.
func (c *Certs) Server() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		m := c.current()
		return &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{m.own},
			ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: m.roots, SessionTicketsDisabled: true,
			VerifyConnection: func(conn tls.ConnectionState) error {
				if len(conn.VerifiedChains) > 0 {
					c.remember(conn.PeerCertificates[0])
				}
				return nil
			},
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
	return c.caller(func(conn tls.ConnectionState) error {
		if c.verifyRole(conn, Blob, Node) == nil {
			c.remember(conn.PeerCertificates[0])
			return nil
		}
		return verify(conn, x509.VerifyOptions{DNSName: host})
	})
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
	if err := verify(conn, x509.VerifyOptions{Roots: c.current().roots}); err != nil {
		return err
	}
	if role := roleIn(conn.PeerCertificates[0]); !slices.Contains(roles, role) {
		return fmt.Errorf("the server's certificate has the role %s, not %s", role, roles[0])
	}
	return nil
}

func verify(conn tls.ConnectionState, options x509.VerifyOptions) error {
	options.Intermediates = x509.NewCertPool()
	for _, intermediate := range conn.PeerCertificates[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err := conn.PeerCertificates[0].Verify(options)
	return err
}
