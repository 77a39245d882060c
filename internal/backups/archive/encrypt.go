package archive

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

const (
	keyFileVariable = "WAYBILL_BACKUP_KEY_FILE"
	keyBytes        = 32
	keyIDBytes      = 8
)

// Keys returns the 32-byte keys of encrypted backups. The first encrypts, and any decrypts.
type Keys func() ([][]byte, error)

// KeyFile is the [Keys] that reads the file named by WAYBILL_BACKUP_KEY_FILE, which holds a key a line.
// Its errors repeat neither the file's content nor its name, which may be a key by mistake.
func KeyFile() ([][]byte, error) {
	text, err := os.ReadFile(os.Getenv(keyFileVariable))
	if err != nil {
		return nil, errNoKey("%s does not name a file that this process can read", keyFileVariable)
	}
	var keys [][]byte
	for i, word := range strings.Fields(string(text)) {
		key, err := hex.DecodeString(word)
		if err != nil || len(key) != keyBytes {
			return nil, errNoKey("key %d in the file that %s names is not 64 hexadecimal digits; `openssl rand -hex 32` makes one", i+1, keyFileVariable)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func errNoKey(format string, args ...any) error {
	return api.Errorf(api.Code_PERMISSION_DENIED, "an encrypted backup needs its key, but "+format, args...)
}

// encrypted is a store that encrypts whole files with AES-256-GCM. Objects are read in parts, so their
// writers encrypt them block by block, under keys that the manifests hold.
type encrypted struct {
	blob.Store
	keys []masterKey
}

type masterKey struct {
	id   []byte
	aead cipher.AEAD
}

func newEncrypted(store blob.Store, source Keys) (blob.Store, error) {
	keys, err := source()
	if err != nil {
		return nil, err
	}
	if len(keys) == 0 {
		return nil, errNoKey("the file that %s names holds none", keyFileVariable)
	}
	e := encrypted{Store: store}
	for _, key := range keys {
		block, err := aes.NewCipher(key)
		if err != nil {
			return nil, err
		}
		aead, err := cipher.NewGCMWithRandomNonce(block)
		if err != nil {
			return nil, err
		}
		id := sha256.Sum256(key)
		e.keys = append(e.keys, masterKey{id[:keyIDBytes], aead})
	}
	return e, nil
}

// Confidential implements pack.Confidential.
func (encrypted) Confidential() {}

func (e encrypted) Put(ctx context.Context, name string, data []byte) error {
	return e.Store.Put(ctx, name, e.encrypt(name, data))
}

func (e encrypted) PutContent(ctx context.Context, name string, content blob.Content) error {
	if !holdsBlocks(name) {
		return api.Errorf(api.Code_INTERNAL, "%s would be stored without encryption", name)
	}
	return e.Store.PutContent(ctx, name, content)
}

func (e encrypted) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return e.Store.PutIfAbsent(ctx, name, e.encrypt(name, data))
}

// encrypt binds a file to its name, so that none can stand in for another.
func (e encrypted) encrypt(name string, data []byte) []byte {
	if holdsBlocks(name) {
		return data
	}
	key := e.keys[0]
	return chain.WrapEncrypted(key.aead.Seal(bytes.Clone(key.id), nil, data, []byte(name)))
}

// Get returns a damaged or forged file as an empty one, which then fails its reader's checks.
func (e encrypted) Get(ctx context.Context, name string) ([]byte, error) {
	file, err := e.Store.Get(ctx, name)
	if err != nil || holdsBlocks(name) {
		return file, err
	}
	body, isEncrypted, damage := chain.Unwrap(file)
	switch {
	case api.HasCode(damage, api.Code_REFUSED):
		return nil, damage
	case damage == nil && !isEncrypted:
		return nil, api.Errorf(api.Code_REFUSED, "this backup is not encrypted: leave encrypt=true out of the URL, or use a new path")
	case len(body) < keyIDBytes:
		return []byte{}, nil
	}
	for _, key := range e.keys {
		if ciphertext, ok := bytes.CutPrefix(body, key.id); ok {
			data, _ := key.aead.Open([]byte{}, nil, ciphertext, []byte(name))
			return data, nil
		}
	}
	return nil, lockedError{errNoKey("the file that %s names lacks the one whose SHA-256 starts with %x", keyFileVariable, body[:keyIDBytes]), name}
}

// lockedError names a file whose key this process lacks, so that a job can look for a node that has it.
type lockedError struct {
	error
	name string
}

func (e lockedError) Unwrap() error { return e.error }
func (e lockedError) File() string  { return e.name }
