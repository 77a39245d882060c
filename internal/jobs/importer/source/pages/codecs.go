package pages

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

var errPageSize = errors.New("a page is not of the size that its header states")

// codecs decompresses pages. The library's codecs would grow a page past its stated size.
type codecs struct {
	zstd *zstd.Decoder
	gzip gzip.Reader
}

// expand fills a page exactly.
func (c *codecs) expand(codec format.CompressionCodec, page, stored []byte) (err error) {
	if len(page) == 0 {
		return nil // Spark stores no bytes for a page of only nulls, where other writers compress nothing.
	}
	page = page[:len(page):len(page)]
	var n int
	switch codec {
	case format.Snappy:
		if n, err = snappy.DecodedLen(stored); err == nil && n == len(page) {
			_, err = snappy.Decode(page, stored)
		}
	case format.Zstd:
		n, err = c.unzstd(page, stored)
	case format.Gzip:
		if err = c.gzip.Reset(bytes.NewReader(stored)); err == nil {
			n, err = readAll(page, &c.gzip)
		}
	case format.Brotli:
		n, err = readAll(page, brotli.NewReader(bytes.NewReader(stored)))
	case format.Lz4, format.Lz4Raw:
		if codec == format.Lz4 && expandHadoop(page, stored) {
			return nil
		}
		n, err = lz4.UncompressBlock(stored, page)
	default:
		return Limit(fmt.Sprintf("is compressed with %v, which cannot be read; write it with zstd or snappy", codec))
	}
	if err == nil && n != len(page) {
		return errPageSize
	}
	return err
}

func (c *codecs) unzstd(page, stored []byte) (n int, err error) {
	if c.zstd == nil {
		// It has no goroutines, and so needs no closing.
		if c.zstd, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)); err != nil {
			return 0, err
		}
	}
	plain, err := c.zstd.DecodeAll(stored, page[:0])
	copy(page, plain) // The decoder is free to use other memory.
	return len(plain), err
}

// readAll reads on to the end, where a checksum is compared.
func readAll(page []byte, from io.Reader) (int, error) {
	n, err := io.ReadFull(from, page)
	if err != nil {
		return n, err
	}
	more, err := io.Copy(io.Discard, io.LimitReader(from, 1))
	return n + int(more), err
}

// expandHadoop reports whether stored is blocks that each follow their two sizes. Other writers mean one bare block by the same codec.
func expandHadoop(page, stored []byte) bool {
	for len(stored) >= 8 {
		plain, packed := int(binary.BigEndian.Uint32(stored)), int(binary.BigEndian.Uint32(stored[4:]))
		stored = stored[8:]
		if plain > len(page) || packed > len(stored) {
			return false
		}
		if n, err := lz4.UncompressBlock(stored[:packed], page[:plain:plain]); err != nil || n != plain {
			return false
		}
		page, stored = page[plain:], stored[packed:]
	}
	return len(page) == 0 && len(stored) == 0
}
