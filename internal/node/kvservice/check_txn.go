package kvservice

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
)

const maxDigestBytes = 64

func checkCommit(key []byte, commit *wire.Commit) error {
	if len(commit.Digest) > maxDigestBytes {
		return invalid("a digest has at most %d bytes", maxDigestBytes)
	}
	for _, part := range commit.Parts {
		if err := checkRead(part, nil); err != nil {
			return err
		}
	}
	err := cmp.Or(checkAnchor(key, commit.Id), checkAttempt(commit.Attempt), checkBegan(commit.Id, commit.Began),
		checkTimes(commit.MinTimestamp), checkTxn(commit.Txn))
	if err != nil || commit.Attempt != nil {
		return err // cutting may have made a part's reads larger
	}
	return checkTxnSize(commit.Txn)
}

func checkPrepare(prepare *wire.Prepare) error {
	if prepare.Attempt == nil {
		return invalid("a prepare must name its attempt")
	}
	return cmp.Or(checkAnchor(prepare.Id.GetAnchor(), prepare.Id), checkAttempt(prepare.Attempt), checkTxn(prepare.Txn))
}

func checkAnchor(key []byte, id *wire.TxnID) error {
	if id == nil || !bytes.Equal(key, id.Anchor) {
		return invalid("the request must have a transaction ID, and go to its anchor")
	}
	return cmp.Or(checkRead(key, nil), checkTimes(id.Born))
}

func checkBegan(id *wire.TxnID, began uint64) error {
	if began != 0 && id.GetBorn() != 0 {
		return invalid("a generated ID already says when its transaction began")
	}
	return checkTimes(began)
}

// checkAttempt accepts nil.
func checkAttempt(attempt *wire.Attempt) error {
	if attempt != nil && attempt.Nonce == 0 {
		return invalid("an attempt must have a nonce")
	}
	return checkTimes(attempt.GetBorn())
}

func checkTxn(txn *wire.Txn) error {
	if txn == nil {
		return invalid("the request has no transaction")
	}
	if len(txn.Reads) > 0 && txn.ReadTimestamp == 0 {
		return invalid("a transaction with reads must say when they were made")
	}
	err := cmp.Or(checkTimes(txn.ReadTimestamp), checkAuthor(txn.Author))
	for _, read := range txn.Reads {
		err = cmp.Or(err, checkRead(read.Start, read.End))
	}
	for _, condition := range txn.Conditions {
		err = cmp.Or(err, checkKey(condition.Key))
	}
	for _, key := range txn.Gets {
		err = cmp.Or(err, checkKey(key))
	}
	if err != nil {
		return err
	}
	return checkWrites(txn.Writes)
}

func checkWrites(writes []*wire.Write) error {
	ascending := true
	for i, write := range writes {
		if err := checkKey(write.Key); err != nil {
			return err
		}
		if err := checkValue(write.Key, write.Value); err != nil {
			return err
		}
		if write.Kind < wire.Write_PUT || write.Kind > wire.Write_ADD {
			return invalid("the write to %q is of an unknown kind", keys.Bare(write.Key))
		}
		ascending = ascending && (i == 0 || bytes.Compare(writes[i-1].Key, write.Key) < 0)
	}
	if ascending {
		return nil
	}
	sorted := slices.Clone(writes)
	slices.SortFunc(sorted, func(a, b *wire.Write) int { return bytes.Compare(a.Key, b.Key) })
	for i, write := range sorted[1:] {
		if bytes.Equal(sorted[i].Key, write.Key) {
			return invalid("the transaction writes the key %q twice", keys.Bare(write.Key))
		}
	}
	return nil
}

// checkValue leaves the system's own rows to the limit on transactions.
func checkValue(key, value []byte) error {
	if len(value) > api.MaxValueBytes && keys.Users.Contains(key) {
		return invalid("the value of %q has %d bytes, over the limit of %d", keys.Bare(key), len(value), api.MaxValueBytes)
	}
	return nil
}

func checkTxnSize(txn *wire.Txn) error {
	if size := txn.Bytes(); size > api.MaxTxnBytes {
		return invalid("the transaction has %d bytes, over the limit of %d", size, api.MaxTxnBytes)
	}
	return api.CheckTxnRows(txn.Rows())
}

func checkAuthor(name []byte) error {
	if len(name) > rows.MaxAuthorBytes {
		return invalid("an author's name has at most %d bytes", rows.MaxAuthorBytes)
	}
	return nil
}
