package blobserver

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// sumHeaders are those that hold a checksum of the object in base64.
var sumHeaders = map[string]func() hash.Hash{
	"Content-Md5":           md5.New,
	"X-Amz-Checksum-Crc32c": func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
}

// payload returns the object in a PUT. The reader ends with io.EOF only if all of the object
// arrived and it matches the checksums in the request's headers, if there are any.
func payload(r *http.Request) (io.Reader, error) {
	var body io.Reader = arriving{r.Body}
	announced := r.Header.Get("X-Amz-Content-Sha256")
	if strings.HasPrefix(announced, "STREAMING-") {
		size, err := strconv.ParseUint(r.Header.Get("X-Amz-Decoded-Content-Length"), 10, 63)
		if err != nil {
			return nil, errIncomplete
		}
		body = arriving{&chunks{source: bufio.NewReader(r.Body), expected: size}}
	} else if sum, err := hex.DecodeString(announced); err == nil && len(sum) > 0 {
		body = &checked{source: body, hash: sha256.New(), want: sum}
	}
	for name, newHash := range sumHeaders {
		if header := r.Header.Get(name); header != "" {
			sum, err := base64.StdEncoding.DecodeString(header)
			if err != nil {
				return nil, errBadDigest
			}
			body = &checked{source: body, hash: newHash(), want: sum}
		}
	}
	return body, nil
}

// arriving blames the client for read errors, to tell them from the disk's.
type arriving struct{ source io.Reader }

func (a arriving) Read(p []byte) (int, error) {
	n, err := a.source.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = errIncomplete
	}
	return n, err
}

type checked struct {
	source io.Reader
	hash   hash.Hash
	want   []byte
}

func (c *checked) Read(p []byte) (int, error) {
	n, err := c.source.Read(p)
	c.hash.Write(p[:n])
	if errors.Is(err, io.EOF) && !bytes.Equal(c.hash.Sum(nil), c.want) {
		err = errBadDigest
	}
	return n, err
}

// chunks decodes the aws-chunked encoding: "SIZE[;signature]\r\nDATA\r\n" until a size of zero.
type chunks struct {
	source   *bufio.Reader
	expected uint64 // bytes of the object in chunks not yet begun
	left     uint64 // bytes left in this chunk
	begun    bool
	ended    bool
}

func (c *chunks) Read(p []byte) (int, error) {
	if c.left == 0 && !c.ended {
		if err := c.nextChunk(); err != nil {
			return 0, err
		}
	}
	if c.ended {
		return 0, io.EOF
	}
	n, err := c.source.Read(p[:min(uint64(len(p)), c.left)])
	c.left -= uint64(n)
	if err != nil {
		return n, errIncomplete
	}
	return n, nil
}

func (c *chunks) nextChunk() error {
	if c.begun {
		if end, err := c.source.ReadSlice('\n'); err != nil || string(end) != "\r\n" {
			return errIncomplete
		}
	}
	line, err := c.source.ReadSlice('\n')
	if err != nil {
		return errIncomplete
	}
	digits, _, _ := strings.Cut(strings.TrimSpace(string(line)), ";")
	size, err := strconv.ParseUint(digits, 16, 63)
	if err != nil || size > c.expected || (size == 0 && c.expected > 0) {
		return errIncomplete
	}
	c.expected -= size
	c.left, c.begun, c.ended = size, true, size == 0
	return nil
}
