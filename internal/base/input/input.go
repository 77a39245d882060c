// Package input reads a user's files, pipes and commands, and reports their end only if it is that of the whole input.
package input

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// Stdin names standard input. It is read where it stands, since opening it anew would start a file again,
// and would wait for another writer of a named pipe.
const Stdin = "/dev/stdin"

// signalWithin is how long the end of a pipe is doubted: a signal to a whole pipeline can end the producer
// before it has ended the reader's context.
const signalWithin = 250 * time.Millisecond

var errChanged = errors.New("it changed while it was read; run the command again once it is written")

// Open returns the content of a file. Reading fails as soon as ctx ends, or if the file changes meanwhile.
func Open(ctx context.Context, name string) io.ReadCloser { return OpenUnchanged(ctx, name, nil) }

// OpenUnchanged is [Open] for a file that was looked at before. Reading also fails if it has changed or been replaced since.
func OpenUnchanged(ctx context.Context, name string, was os.FileInfo) io.ReadCloser {
	if name == Stdin {
		return From(ctx, os.Stdin)
	}
	return feed(ctx, func(to io.Writer) error {
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		defer context.AfterFunc(ctx, func() { file.Close() })()
		return copyWhole(ctx, to, file, was)
	})
}

// From is [Open] for what is open already.
func From(ctx context.Context, from io.Reader) io.ReadCloser {
	return feed(ctx, func(to io.Writer) error { return copyWhole(ctx, to, from, nil) })
}

// Command starts a program and returns its output, which ends well only if the program does. The end of ctx kills it.
func Command(ctx context.Context, cmd *exec.Cmd) io.ReadCloser {
	return feed(ctx, func(to io.Writer) error {
		cmd.Stdout = to
		if err := cmd.Start(); err != nil {
			return err
		}
		defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })() // It may have ended.
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("the command failed: %w", err)
		}
		return nil
	})
}

// feed leaves the work to a goroutine that nobody waits for, since opening or reading a pipe can block for ever.
func feed(ctx context.Context, write func(io.Writer) error) io.ReadCloser {
	content, sink := io.Pipe()
	stop := context.AfterFunc(ctx, func() { sink.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		sink.CloseWithError(write(sink))
	}()
	return content
}

func copyWhole(ctx context.Context, to io.Writer, from io.Reader, was os.FileInfo) error {
	file, ok := from.(*os.File)
	if !ok {
		_, err := io.Copy(to, from)
		return err
	}
	before, err := file.Stat()
	if err != nil {
		return err
	}
	if was != nil && was.Mode().IsRegular() && differ(was, before) {
		return errChanged
	}
	// Each piece wakes two goroutines. The file's own WriteTo would choose small ones.
	if _, err := io.CopyBuffer(to, struct{ io.Reader }{file}, make([]byte, 256<<10)); err != nil {
		return err
	}
	if !before.Mode().IsRegular() {
		pace.Sleep(ctx, signalWithin)
		return ctx.Err()
	}
	after, err := file.Stat()
	if err == nil && differ(before, after) {
		return errChanged
	}
	return err
}

func differ(a, b os.FileInfo) bool {
	return !os.SameFile(a, b) || a.Size() != b.Size() || !a.ModTime().Equal(b.ModTime())
}
