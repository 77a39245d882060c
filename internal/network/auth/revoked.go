package auth

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// RevokedFile may list serial numbers to refuse, in a certificates directory. It is how a blob server, which is no member of
// a cluster, learns of them.
const RevokedFile = "revoked"

// maxSerialBits is RFC 5280's limit.
const maxSerialBits = 160

func serialOf(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }

// ParseSerial returns the one form of a hexadecimal serial number, which may have colons, capitals and leading zeros.
func ParseSerial(text string) (string, error) {
	n, ok := new(big.Int).SetString(strings.ReplaceAll(text, ":", ""), 16)
	if !ok || n.Sign() < 0 || n.BitLen() > maxSerialBits {
		return "", api.Errorf(api.Code_INVALID, "%.60q is not a serial number of up to 20 bytes in hexadecimal", text)
	}
	return n.Text(16), nil
}

// HolderOf returns what the first certificate in a file says of its holder, without verifying it.
func HolderOf(path string) (Caller, error) {
	data, err := os.ReadFile(path)
	if block, _ := pem.Decode(data); block != nil {
		var cert *x509.Certificate
		cert, err = x509.ParseCertificate(block.Bytes)
		if err == nil && !cert.IsCA {
			return holderOf(cert), nil
		}
	}
	if err == nil {
		err = errors.New("it holds no certificate, or an authority's")
	}
	return Caller{}, api.Errorf(api.Code_INVALID, "cannot use %s: %v", path, err)
}

// Revoke makes these the serial numbers that are refused, beside those in RevokedFile. It returns once it has closed their holders' connections.
func (c *Certs) Revoke(serials []string) {
	c.mu.Lock()
	c.revoked = setOf(serials)
	c.mu.Unlock()
	c.hangUp(func(caller Caller) bool { return c.revoked[caller.Serial] })
}

// HangUpOnClients closes the connections of all callers with a certificate but nodes.
func (c *Certs) HangUpOnClients() {
	c.hangUp(func(caller Caller) bool { return caller.Role != Node })
}

func (c *Certs) hangUp(on func(Caller) bool) {
	var refused []*Conn
	c.mu.Lock()
	for conn, caller := range c.callers {
		if on(caller) {
			refused = append(refused, conn)
		}
	}
	c.mu.Unlock()
	for _, conn := range refused {
		conn.retire()
		_ = conn.Close()
	}
}

// track lets Revoke find a caller's connection for as long as it is open.
func (c *Certs) track(conn *Conn, cert *x509.Certificate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.callers[conn] = Caller{Serial: serialOf(cert), Role: roleIn(cert)}
	context.AfterFunc(conn.open, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.callers, conn)
	})
}

func setOf(serials []string) map[string]bool {
	set := make(map[string]bool, len(serials))
	for _, serial := range serials {
		set[serial] = true
	}
	return set
}

func readRevoked(dir string) (serials []string, _ error) {
	data, err := os.ReadFile(filepath.Join(dir, RevokedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for text := range strings.FieldsSeq(string(data)) {
		if serial, err := ParseSerial(text); err == nil {
			serials = append(serials, serial)
		}
	}
	return serials, err
}

// AddRevoked adds serial numbers to a directory's RevokedFile.
func AddRevoked(dir string, serials ...string) error {
	locked, err := lockDir(dir)
	if err != nil {
		return err
	}
	defer locked.Close()
	listed, err := readRevoked(dir)
	if err != nil {
		return err
	}
	all := slices.Compact(slices.Sorted(slices.Values(append(listed, serials...))))
	return replaceFiles(dir, file{RevokedFile, []byte(strings.Join(all, "\n") + "\n"), 0o644})
}

// revokedMemory has every serial number that a RevokedFile has ever listed.
type revokedMemory struct {
	dir     string
	logger  *slog.Logger
	serials map[string]bool
	saved   int
}

// RememberRevoked keeps each revocation in another directory too, so that an older copy of RevokedFile undoes none.
// It is for a server that has no other record of them. Until ctx ends it reads that file even if nobody calls.
func (c *Certs) RememberRevoked(ctx context.Context, dir string, logger *slog.Logger) error {
	serials, err := readRevoked(dir)
	c.mu.Lock()
	c.memory = &revokedMemory{dir, logger, setOf(serials), len(serials)}
	c.mu.Unlock()
	c.readWithin(0)
	go pace.Every(ctx, time.Second, func() { c.readWithin(0) })
	return err
}

// with returns the serial numbers to refuse, given those that are listed now. A nil memory adds none.
func (m *revokedMemory) with(listed []string) map[string]bool {
	all := setOf(listed)
	if m == nil {
		return all
	}
	maps.Copy(all, m.serials)
	if m.serials = all; len(all) == m.saved {
		return all
	}
	if err := AddRevoked(m.dir, slices.Collect(maps.Keys(all))...); err != nil {
		m.logger.Warn("cannot save the revocations", "error", err)
	} else {
		m.saved = len(all)
	}
	return all
}

var errRevoked = denied("the certificate has been revoked")

func (c *Certs) isRevoked(cert *x509.Certificate) bool {
	serial, listed := serialOf(cert), c.readWithin(staleFiles).revoked
	c.mu.Lock()
	defer c.mu.Unlock()
	return listed[serial] || c.revoked[serial]
}
