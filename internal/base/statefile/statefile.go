// Package statefile keeps small files that are replaced whole. A crash leaves the old content or
// the new. A file is a 4-byte CRC-32C of the rest, a version byte, and the content.
package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
)

const checksumBytes = 4

func checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }

func encode(version byte, content []byte) []byte {
	body := append([]byte{version}, content...)
	return append(binary.BigEndian.AppendUint32(nil, checksum(body)), body...)
}

// Read returns a file's content. It fails with an error that is fs.ErrNotExist if there is no such
// file, with DAMAGED, or with REFUSED if the file has another version.
func Read(fs vfs.FS, path string, version byte) ([]byte, error) {
	content, _, err := ReadBetween(fs, path, version, version)
	return content, err
}

// ReadBetween is Read for a file that may have any version from oldest to newest.
func ReadBetween(fs vfs.FS, path string, oldest, newest byte) (content []byte, version byte, err error) {
	f, err := fs.Open(path)
	if Unreadable(err) {
		return nil, 0, ReadError(path, err)
	} else if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return nil, 0, ReadError(path, err)
	}
	return decode(path, oldest, newest, data)
}

// Unreadable reports whether a read has met a bad sector, or the file system has found its own records wrong.
func Unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.ENODATA) || errors.Is(err, errCorrupt)
}

// ReadError describes a failed read of a file. Its code is DAMAGED if the file is Unreadable.
func ReadError(path string, err error) error {
	if Unreadable(err) {
		return unreadError{api.Errorf(api.Code_DAMAGED, "reading %s: %v", path, err), err}
	}
	return fmt.Errorf("reading %s: %w", path, err)
}

// unreadError has a code, and is still Unreadable.
type unreadError struct{ coded, cause error }

func (e unreadError) Error() string   { return e.coded.Error() }
func (e unreadError) Unwrap() []error { return []error{e.coded, e.cause} }

func decode(path string, oldest, newest byte, data []byte) (content []byte, version byte, err error) {
	if len(data) <= checksumBytes || binary.BigEndian.Uint32(data) != checksum(data[checksumBytes:]) {
		return nil, 0, api.Errorf(api.Code_DAMAGED, "%s fails its checksum", path)
	}
	if version = data[checksumBytes]; version < oldest || version > newest {
		return nil, 0, api.Errorf(api.Code_REFUSED,
			"%s has format version %d, and this build reads version %d: run the release that wrote it", path, version, newest)
	}
	return data[checksumBytes+1:], version, nil
}

// Write replaces a file durably. Calls for one path must not overlap.
func Write(fs vfs.FS, path string, version byte, content []byte) error {
	temp := path + ".tmp"
	f, err := fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(encode(version, content))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return Rename(fs, temp, path)
}

// Rename durably gives a file or a directory another name in the same directory.
func Rename(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(to))
}

// SyncDir makes a directory's list of names durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakeDir durably creates a directory and its missing parents.
func MakeDir(disk vfs.FS, path string, mode fs.FileMode) error {
	parent := disk.PathDir(path)
	if _, err := disk.Stat(path); err == nil {
		// Whoever made it may have ended before its name was durable. A parent that is closed to us has no name of ours.
		if err := SyncDir(disk, parent); errors.Is(err, syscall.EIO) {
			return err
		}
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MakeDir(disk, parent, mode); err != nil {
		return err
	}
	if err := disk.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDir(disk, parent)
}
