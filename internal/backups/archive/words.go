package archive

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// This file has the files in which a primary and its standbys speak (S12).

const (
	// WordsPrefix is apart from the pins, so that credentials which may write only those can stop no primary.
	WordsPrefix  = "fence/"
	releasedName = WordsPrefix + "released"
)

// WordName returns the name of the word with a number.
func WordName(number uint64) string { return fmt.Sprintf("%s%09d", WordsPrefix, number) }

// LastWord returns the last word at a URL, which has the number zero if there is none. Given an earlier result, it needs no listing.
func LastWord(ctx context.Context, store blob.Store, known *chainpb.Word) (*chainpb.Word, error) {
	if known.GetNumber() > 0 {
		if stored, err := readWord(ctx, store, known.Number); err != nil {
			return nil, err
		} else if !proto.Equal(stored, known) {
			known = nil // The files have been deleted.
		}
	}
	next := known.GetNumber() + 1
	if known == nil {
		known = &chainpb.Word{}
		for object, err := range store.List(ctx, WordsPrefix) {
			if err != nil {
				return nil, fmt.Errorf("listing %s: %w", WordsPrefix, err)
			}
			if number, _ := strconv.ParseUint(strings.TrimPrefix(object.Name, WordsPrefix), 10, 64); WordName(number) == object.Name {
				next = max(next, number)
			}
		}
	}
	for ; ; next++ {
		word, err := readWord(ctx, store, next)
		if err != nil {
			return nil, err
		} else if word == nil {
			return known, nil
		}
		known = word
	}
}

// FirstWord returns the word by which a URL's first standby has made itself known, or nil.
func FirstWord(ctx context.Context, store blob.Store) (*chainpb.Word, error) {
	return readWord(ctx, store, 1)
}

func readWord(ctx context.Context, store blob.Store, number uint64) (*chainpb.Word, error) {
	file, err := get(ctx, store, WordName(number))
	if file == nil {
		return nil, err
	}
	return decodeWord(file, number)
}

func decodeWord(file []byte, number uint64) (*chainpb.Word, error) {
	word := &chainpb.Word{}
	if err := chain.Decode(file, word); err != nil {
		return nil, fmt.Errorf("the file %s %w", WordName(number), err)
	}
	word.Number = number
	return word, nil
}

// Say stores a word just after another, unless a rival has come first. It returns the word that then has the place.
func Say(ctx context.Context, store blob.Store, after, word *chainpb.Word) (stored *chainpb.Word, won bool, err error) {
	word.Number = after.Number + 1
	file, err := create(ctx, store, WordName(word.Number), chain.Encode(word))
	if err == nil {
		stored, err = decodeWord(file, word.Number)
	}
	return stored, proto.Equal(stored, word), err
}

// NoteRelease tells standbys that the primary looks at the URL no more. It fails unless that has a backup, and takes the note.
func NoteRelease(ctx context.Context, store blob.Store, end hlc.Timestamp) error {
	if err := Exists(ctx, store); err != nil {
		return err
	}
	return store.Put(ctx, releasedName, chain.Encode(&chainpb.Released{End: end}))
}

// ReleasedAt returns what [NoteRelease] was last given, or zero.
func ReleasedAt(ctx context.Context, store blob.Store) (hlc.Timestamp, error) {
	var released chainpb.Released
	file, err := get(ctx, store, releasedName)
	if file == nil {
		return 0, err
	}
	if err := chain.Decode(file, &released); err != nil {
		return 0, fmt.Errorf("the file %s %w", releasedName, err)
	}
	return released.End, nil
}
