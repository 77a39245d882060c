package pack

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
)

// Confidential marks a store that encrypts all its files except a Writer's objects, in which each block
// must be encrypted instead. A block gets a random key of its own, which lies in the reference to it. So
// whoever can decrypt a manifest can read everything beneath it, and nobody else can read anything.
type Confidential interface{ Confidential() }

const keyBytes = 32

// No key is used twice, so the nonce is always zero.
func blockCipher(key []byte) (aead cipher.AEAD, nonce []byte, err error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, nil, err
	}
	if aead, err = cipher.NewGCM(block); err != nil {
		return nil, nil, err
	}
	return aead, make([]byte, aead.NonceSize()), nil
}

// encrypt appends to dst, which may be content[:0].
func encrypt(dst, content []byte) (key, stored []byte) {
	key = make([]byte, keyBytes)
	rand.Read(key)
	aead, nonce, err := blockCipher(key)
	if err != nil {
		panic(err) // the key has a valid size
	}
	return key, aead.Seal(dst, nonce, content, nil)
}

// decrypt overwrites stored.
func decrypt(key, stored []byte) ([]byte, error) {
	aead, nonce, err := blockCipher(key)
	if err != nil {
		return nil, err
	}
	return aead.Open(stored[:0], nonce, stored, nil)
}
