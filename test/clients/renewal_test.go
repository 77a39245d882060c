//go:build clients

package clients

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This file has the tests in which a running program's certificate files change.

// Bug 1311.
func TestOwnIDKeepsItsMeaningUnderAnotherCertificate(t *testing.T) {
	certs := t.TempDir()
	command(t, "cert", "create", "--certs-dir", certs)
	c := startCluster(t, 1, "--certs-dir", certs)
	plain, limited := []string{"--name", "billing"}, []string{"--name", "billing", "--prefix", "invoice/"}
	eachLanguage(t, allLanguages, func(t *testing.T, d *driver) {
		for name, change := range map[string][2][]string{
			"narrowed": {plain, limited}, "widened": {limited, plain}, "renamed": {limited, {"--name", "other", "--prefix", "invoice/"}},
		} {
			t.Run(name, func(t *testing.T) {
				dir := t.TempDir()
				issue := func(flags []string) {
					command(t, append([]string{"cert", "create", "--certs-dir", certs, "--role", "write", "--out", dir}, flags...)...)
				}
				issue(change[0])
				s := &stage{T: t, net: startNetwork(t, c.addresses(d)), prefix: "invoice/" + t.Name()}
				s.client = d.open(t, s.net.endpoints, patient, 5*time.Second, dir)
				id := d.name + name
				first := s.ok("add", []byte(id), s.key("n"), s.key("a"), marked)
				issue(change[1])
				// Under its other meaning the ID has no outcome, and the repeat fails by its condition.
				for range 8 {
					s.net.cutAll()
					if again, err := s.call("add", []byte(id), s.key("n"), s.key("a"), marked); err == nil {
						require.Equal(t, first, again)
					} else {
						require.ErrorContains(t, err, "make a new client")
					}
					if status, err := s.call("status", id); err == nil {
						require.Equal(t, "committed", status[0])
					} else {
						require.ErrorContains(t, err, "make a new client")
					}
				}
				s.ok("put", s.key("b"), marked)
				require.Equal(t, "2", s.ok("add", "-", s.key("n"), s.key("c"), marked)[1])
			})
		}
	})
}

// withCertificates runs a test for each thin client, with a directory of its own, and a way to renew that.
func withCertificates(t *testing.T, test func(s *stage, dir string, issue func(flags ...string))) {
	certs := t.TempDir()
	command(t, "cert", "create", "--certs-dir", certs)
	c := startCluster(t, 1, "--certs-dir", certs)
	eachLanguage(t, languages, func(t *testing.T, d *driver) {
		dir := t.TempDir()
		issue := func(flags ...string) {
			command(t, append([]string{"cert", "create", "--certs-dir", certs, "--role", "write", "--out", dir}, flags...)...)
		}
		issue()
		s := &stage{T: t, net: startNetwork(t, c.addresses(d)), prefix: d.name}
		s.client = d.open(t, s.net.endpoints, impatient, patient, dir)
		s.awaitService()
		test(s, dir, issue)
	})
}

// Bug 1540: a transaction begins after the node has asked for a new connection, and outlasts the old certificate.
func TestRenewedCertificateCutsNoTransaction(t *testing.T) {
	t.Parallel()
	const life, grace = 20 * time.Second, 5 * time.Second
	withCertificates(t, func(s *stage, dir string, issue func(...string)) {
		issue("--valid-for", life.String())
		end := time.Now().Add(life)
		s.client = s.driver.open(s.T, s.net.endpoints, patient, patient, dir)
		s.awaitService()
		issue()
		time.Sleep(time.Until(end))
		require.NoError(s, s.once(func(r *run) error {
			_, err := r.read("get", s.key("a"))
			time.Sleep(grace)
			return errors.Join(err, r.Put(s.key("a"), marked))
		}))
	})
}

// Bug 1541.
func TestCallWaitsOutHalfReplacedFiles(t *testing.T) {
	withCertificates(t, func(s *stage, dir string, issue func(...string)) {
		require.NoError(s, os.WriteFile(filepath.Join(dir, "client.key"), nil, 0o600))
		s.net.cutAll()
		s.fails("unavailable", "count", s.key(""))
		issue()
		s.awaitService()
	})
}

// Bug 1542.
func TestServerLosesItsAuthority(t *testing.T) {
	withCertificates(t, func(s *stage, dir string, _ func(...string)) {
		other := s.TempDir()
		command(s.T, "cert", "create", "--certs-dir", other)
		require.NoError(s, os.Rename(filepath.Join(other, "ca.crt"), filepath.Join(dir, "ca.crt")))
		require.Eventually(s, func() bool { _, err := s.call("count", s.key("")); return codeOf(err) == "unavailable" }, patient, 50*time.Millisecond)
	})
}
