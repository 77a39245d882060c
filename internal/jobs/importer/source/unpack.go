package source

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/transform"
)

var bzip2Start = regexp.MustCompile(`^BZh[1-9](1AY&SY|\x17rE8P)`)

// peek returns up to n bytes without taking them.
func peek(r *bufio.Reader, n int) ([]byte, error) {
	start, err := r.Peek(n)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return start, err
}

// skippableBytes returns the size of what pzstd puts before each frame of data, or zero if a file starts otherwise.
func skippableBytes(magic []byte) int {
	var frame zstd.Header
	if frame.Decode(magic) != nil || !frame.Skippable {
		return 0
	}
	return frame.HeaderSize + int(frame.SkippableSize)
}

// decompress goes by the file's content. Its name only tells that a file of no bytes is cut off.
func decompress(in Input, file io.Reader) (io.ReadCloser, error) {
	buffered := bufio.NewReaderSize(file, headBytes)
	switch magic, err := peek(buffered, 10); {
	case err != nil:
		return nil, err
	case len(magic) == 0 && isCompressed(in.Name):
		return nil, io.ErrUnexpectedEOF
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		member, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, err
		}
		member.Multistream(false)
		return paddedGzip{member, buffered}, nil
	case bzip2Start.Match(magic):
		return io.NopCloser(bzip2.NewReader(buffered)), nil
	case bytes.HasPrefix(magic, []byte("\x28\xb5\x2f\xfd")), skippableBytes(magic) > 0:
		// A frame of data must follow.
		if _, err := buffered.Peek(skippableBytes(magic) + 1); errors.Is(err, io.EOF) {
			return nil, io.ErrUnexpectedEOF
		}
		if start, _ := buffered.Peek(len(pzstdStart)); string(start) == pzstdStart {
			return in.room.unzstd(in.ctx, &announcedFrames{file: buffered})
		}
		return in.room.unzstd(in.ctx, buffered)
	}
	return io.NopCloser(buffered), nil
}

// pzstd announces each frame with these bytes, and then its size.
const pzstdStart = "\x50\x2a\x4d\x18\x04\x00\x00\x00"

// announcedFrames reads a file of pzstd. One that ends with an announcement is valid zstd, but has been cut off.
type announcedFrames struct {
	file io.Reader
	last [len(pzstdStart) + 4]byte
}

func (a *announcedFrames) Read(p []byte) (int, error) {
	n, err := a.file.Read(p)
	fresh := min(n, len(a.last))
	copy(a.last[copy(a.last[:], a.last[fresh:]):], p[n-fresh:n])
	if errors.Is(err, io.EOF) && string(a.last[:len(pzstdStart)]) == pzstdStart {
		err = errAnnouncedFrame
	}
	return n, err
}

// errAnnouncedFrame is wrapped, since the decoder takes a bare io.ErrUnexpectedEOF between frames for the end.
var errAnnouncedFrame = fmt.Errorf("the frame that pzstd announced is missing: %w", io.ErrUnexpectedEOF)

// paddedGzip reads members one after another. Like the gzip command, it ignores zeros after the last.
type paddedGzip struct {
	*gzip.Reader
	file *bufio.Reader
}

func (g paddedGzip) Read(p []byte) (int, error) {
	n, err := g.Reader.Read(p)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	if next, err := g.file.Peek(1); err != nil {
		return n, err
	} else if next[0] != 0 {
		err = g.Reset(g.file)
		g.Multistream(false)
		return n, err
	}
	for {
		if b, err := g.file.ReadByte(); err != nil {
			return n, err
		} else if b != 0 {
			return n, errors.New("it has more after its gzip data and some zeros")
		}
	}
}

// withLineFeeds returns text whose lines end in LF or CRLF, and its head. The first line tells whether they
// end in CR, as on old Macs, or in CR CR LF, as Python's csv module can write on Windows.
func withLineFeeds(decoded io.Reader) (text *bufio.Reader, head []byte, err error) {
	text = bufio.NewReaderSize(decoded, headBytes)
	if head, err = peek(text, headBytes); err != nil {
		return nil, nil, err
	}
	end := head[max(bytes.IndexAny(head, "\r\n"), 0):]
	if !bytes.HasPrefix(end, []byte("\r")) || bytes.HasPrefix(end, []byte("\r\n")) || len(end) == 1 {
		return text, head, nil
	}
	text = bufio.NewReaderSize(transform.NewReader(text, withoutCR{doubled: bytes.HasPrefix(end, []byte("\r\r\n"))}), headBytes)
	head, err = peek(text, headBytes)
	return text, head, err
}

// withoutCR turns each line end into one LF. Those are CR and CRLF or, if doubled, only CR CR LF.
type withoutCR struct {
	transform.NopResetter
	doubled bool
}

func (w withoutCR) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	for ; read < len(src); written++ {
		rest := src[read:]
		if written == len(dst) {
			return written, read, transform.ErrShortDst
		}
		if rest[0] == '\r' && len(rest) < len("\r\r\n") && !atEOF {
			return written, read, transform.ErrShortSrc
		}
		next, size := rest[0], 1
		switch {
		case next != '\r':
		case w.doubled && bytes.HasPrefix(rest, []byte("\r\r\n")):
			next, size = '\n', 3
		case !w.doubled && bytes.HasPrefix(rest, []byte("\r\n")):
			next, size = '\n', 2
		case !w.doubled:
			next = '\n'
		}
		dst[written], read = next, read+size
	}
	return written, read, nil
}
