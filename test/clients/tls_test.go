//go:build clients

package clients

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/network/auth"
)

func TestTLSAndOtherClusters(t *testing.T) {
	t.Parallel()
	certs, reader, limited, strange := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	command(t, "cert", "create", "--certs-dir", certs)
	command(t, "cert", "create", "--certs-dir", certs, "--role", "read", "--out", reader)
	command(t, "cert", "create", "--certs-dir", certs, "--role", "write", "--prefix", "limited/", "--out", limited)
	command(t, "cert", "create", "--certs-dir", filepath.Join(strange, "authority"), "--role", "write", "--out", strange)
	one, other := startCluster(t, 1, "--certs-dir", certs), startCluster(t, 1, "--certs-dir", certs)
	eachLanguage(t, languages, func(t *testing.T, d *driver) {
		s := &stage{T: t, prefix: d.name, client: d.open(t, one.addresses(d), patient, 5*time.Second, certs)}
		var burst errgroup.Group // bug 157
		for i := range 200 {
			burst.Go(func() error { _, err := s.call("put", s.key(strconv.Itoa(i)), marked); return err })
		}
		require.NoError(t, burst.Wait())

		s.client = d.open(t, one.addresses(d), patient, 5*time.Second, reader)
		require.Equal(t, []string{"200"}, s.ok("count", s.key("")))
		s.fails("permission_denied", "put", s.key("a"), marked)
		s.fails("permission_denied", "add", "-", s.key("n"), s.key("a"), marked)
		_, err := s.transact("update", func(r *run) error {
			_, err := r.read("get", s.key("0"))
			return cmp.Or(err, errThrow)
		})
		require.Equal(t, "permission_denied", codeOf(err), "bug 189: a function's error stands only if its reads have passed their check")

		s.client = d.open(t, one.addresses(d), patient, 5*time.Second, limited)
		s.prefix = "limited/" + d.name
		s.ok("put", s.key("a"), marked)
		require.Len(t, s.ok("many", "-", s.key("a"), s.key("b")), 2)
		s.fails("permission_denied", "many", "-", s.key("a"), []byte(d.name))
		s.fails("permission_denied", "put", []byte(d.name), marked)
		s.fails("permission_denied", "count", []byte{})

		s.client = d.open(t, one.addresses(d), time.Second, time.Second, strange)
		s.fails("unavailable", "count", s.key(""))

		// The second cluster has 0.1 s to disagree, which a busy machine may miss. Then the client keeps to the first that answered.
		refused := func() bool {
			_, err := d.open(t, append(one.addresses(d), other.addresses(d)...), patient, 5*time.Second, certs).call("count", s.key(""))
			return codeOf(err) == "refused"
		}
		require.Eventually(t, refused, patient, time.Millisecond)
	})
}

// standIn puts a certificate before a node that has no TLS. It returns its address, and counts the connections that have carried anything.
func standIn(t *testing.T, pair, node string) (string, *atomic.Int32) {
	cert, err := tls.LoadX509KeyPair(pair+".crt", pair+".key")
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"h2", "http/1.1"}})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var used atomic.Int32
	serve := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", node)
		if err != nil {
			return
		}
		defer server.Close()
		if _, err := io.CopyN(server, client, 1); err == nil {
			used.Add(1)
			go func() { _, _ = io.Copy(client, server) }()
			_, _ = io.Copy(server, client)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return listener.Addr().String(), &used
}

// Bugs 760 and 761. The stand-ins go on serving whatever is revoked, so only the client can refuse them.
func TestServerNeedsTheUnrevokedCertificateOfANode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	eachLanguage(t, languages, func(t *testing.T, d *driver) {
		certs, servers := t.TempDir(), t.TempDir()
		command(t, "cert", "create", "--certs-dir", certs)
		command(t, "cert", "create", "--certs-dir", certs, "--role", "blob", "--hosts", "127.0.0.1", "--out", servers)
		command(t, "cert", "create", "--certs-dir", certs, "--role", "node", "--hosts", "db1.example", "--out", servers)
		s := &stage{T: t, prefix: d.name}
		requireRefused := func(role string) {
			address, used := standIn(t, filepath.Join(servers, role), c.addresses(d)[0])
			s.client = d.open(t, []string{address}, impatient, time.Second, certs)
			s.fails("unavailable", "count", s.key(""))
			require.Zero(t, used.Load())
		}
		requireRefused("blob")

		address, _ := standIn(t, filepath.Join(servers, "node"), c.addresses(d)[0])
		connected := d.open(t, []string{address}, impatient, time.Second, certs)
		count := func() error { _, err := connected.call("count", s.key("")); return err }
		require.Eventually(t, func() bool { return count() == nil }, patient, time.Millisecond)

		node, err := auth.HolderOf(filepath.Join(servers, "node.crt"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(certs, auth.RevokedFile), []byte("junk\n00:"+strings.ToUpper(node.Serial)+"\n"), 0o600))
		require.Eventually(t, func() bool { return codeOf(count()) == "unavailable" }, patient, 50*time.Millisecond)
		requireRefused("node")
	})
}

// Bug 1763. Other tools that issue certificates write keys in these older forms.
func TestKeysOfOtherTools(t *testing.T) {
	t.Parallel()
	certs := t.TempDir()
	command(t, "cert", "create", "--certs-dir", certs)
	c := startCluster(t, 1, "--certs-dir", certs)
	elliptical, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	sec1, err := x509.MarshalECPrivateKey(elliptical)
	require.NoError(t, err)
	curve, err := asn1.Marshal(asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 7})
	require.NoError(t, err)
	factored, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	dirs := []string{
		issueFor(t, certs, elliptical, &pem.Block{Type: "EC PARAMETERS", Bytes: curve}, &pem.Block{Type: "EC PRIVATE KEY", Bytes: sec1}),
		issueFor(t, certs, factored, &pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(factored)}),
	}
	eachLanguage(t, allLanguages, func(t *testing.T, d *driver) {
		for _, dir := range dirs {
			s := &stage{T: t, prefix: d.name, client: d.open(t, c.addresses(d), patient, 5*time.Second, dir)}
			s.ok("put", s.key("a"), marked)
		}
	})
}

// issueFor returns a writer's directory, whose file of the key has these blocks.
func issueFor(t *testing.T, certs string, key crypto.Signer, keyFile ...*pem.Block) string {
	authority, err := tls.LoadX509KeyPair(filepath.Join(certs, "ca.crt"), filepath.Join(certs, "ca.key"))
	require.NoError(t, err)
	cert, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:   pkix.Name{CommonName: "other", OrganizationalUnit: []string{"write"}},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, authority.Leaf, key.Public(), authority.PrivateKey)
	require.NoError(t, err)
	dir := t.TempDir()
	for name, blocks := range map[string][]*pem.Block{
		"ca.crt": {{Type: "CERTIFICATE", Bytes: authority.Leaf.Raw}}, "client.crt": {{Type: "CERTIFICATE", Bytes: cert}}, "client.key": keyFile,
	} {
		var text []byte
		for _, block := range blocks {
			text = append(text, pem.EncodeToMemory(block)...)
		}
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	return dir
}
