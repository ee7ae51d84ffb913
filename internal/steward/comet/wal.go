package comet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/autofile"
	"github.com/cometbft/cometbft/privval"
)

// logLeadsTo reports whether CometBFT, replaying its log, would get as far as a signature, and so have its lock again.
// It starts afresh without a word if the log lacks the block's beginning, and cuts the log off where it is damaged.
func logLeadsTo(path string, last *privval.FilePVLastSignState) (whole bool, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: read its log: %v", errHalted, cause)
		}
	}()
	log, err := consensus.NewWAL(path)
	if err != nil {
		return false, err
	}
	defer log.Group().Head.Close()
	rest, found, err := log.SearchForEndHeight(last.Height-1, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
	if !found {
		return false, err
	}
	defer rest.Close()
	for messages := consensus.NewWALDecoder(rest); ; {
		m, err := messages.Decode()
		if err != nil {
			// All that leads to a signature is synced before it is made, so a torn end is no loss.
			_, err = rest.Read(make([]byte, 1))
			return errors.Is(err, io.EOF), nil
		}
		if encoded, err := consensus.WALToProto(m.Msg); err == nil {
			logged := encoded.GetMsgInfo()
			if logged != nil && logged.PeerID == "" && bytes.Equal(logged.Msg.GetVote().GetVote().GetSignature(), last.Signature) {
				return true, nil
			}
		}
	}
}

// beginLog starts the log afresh after a block, unless it has the end of that block. CometBFT replays only
// from such an end, and logs none for a block that it has fetched, or had just saved when it was killed.
func beginLog(path string, after int64) error {
	log, err := consensus.NewWAL(path)
	if err != nil {
		return err
	}
	defer log.Group().Head.Close()
	rest, found, err := log.SearchForEndHeight(after, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
	if found {
		defer rest.Close()
		return cutTornEnd(path, rest)
	} else if err != nil {
		return err
	}
	var end bytes.Buffer
	if err := consensus.NewWALEncoder(&end).Encode(&consensus.TimedWALMessage{Time: time.Now(), Msg: consensus.EndHeightMessage{Height: after}}); err != nil {
		return err
	}
	return os.WriteFile(path, end.Bytes(), 0o600) // CometBFT syncs it before it signs anything
}

// cutTornEnd shortens the log's newest file to the last whole message of rest, which reads to the log's end.
// CometBFT would write that file anew, with no sync, and only up to its first flaw, which may be long before the lock.
func cutTornEnd(path string, rest io.Reader) error {
	r, whole := &countingReader{Reader: rest}, int64(0)
	for messages := consensus.NewWALDecoder(r); ; whole = r.bytes {
		if _, err := messages.Decode(); err != nil {
			break
		}
	}
	if _, _ = io.Copy(io.Discard, r); r.failure != nil || r.bytes == whole {
		return r.failure
	}
	info, err := os.Stat(path)
	if err != nil || info.Size() < r.bytes-whole { // a flaw in an older file is no torn end
		return err
	}
	return os.Truncate(path, info.Size()-(r.bytes-whole))
}

// A countingReader also keeps a failure to read, which CometBFT's decoder would pass off as damage.
type countingReader struct {
	io.Reader
	bytes   int64
	failure error
}

func (r *countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if r.bytes += int64(n); err != nil && !errors.Is(err, io.EOF) {
		r.failure = err
	}
	return n, err
}

// These are CometBFT's own limits for its log. They are checked more often than it does, which keeps the files small in a flood.
const (
	maxLogFileBytes = 10 << 20
	maxLogBytes     = 1 << 30
	logCheckPause   = time.Second
)

// adoptLog takes over the checks on the size of the log, if that has been opened. CometBFT makes them on a
// goroutine that panics at any error of the disk, and has neither a setting for that nor a method that returns the log.
func (h *halter) adoptLog(rounds *consensus.State) {
	field := reflect.ValueOf(rounds).Elem().FieldByName("wal")
	if log, ok := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(*consensus.BaseWAL); ok {
		files := log.Group()
		autofile.GroupHeadSizeLimit(0)(files)
		autofile.GroupTotalSizeLimit(0)(files)
		files.HeadSizeLimit() // takes the lock under which CometBFT reads them
		h.log.Store(files)
	}
}

// limitLog keeps the log within its limits until ctx is done or the disk fails.
func (h *halter) limitLog(ctx context.Context) {
	defer func() {
		if cause := recover(); cause != nil {
			h.fail(fmt.Errorf("%w: keep its log: %v", errHalted, cause))
		}
	}()
	for sleep(ctx, logCheckPause) {
		files := h.log.Load()
		if files == nil {
			continue
		}
		info := files.ReadGroupInfo()
		if info.HeadSize >= maxLogFileBytes {
			files.RotateFile()
		}
		for i := info.MinIndex; i < info.MaxIndex && files.ReadGroupInfo().TotalSize >= maxLogBytes; i++ {
			os.Remove(fmt.Sprintf("%s.%03d", files.Head.Path, i)) // what stays costs only room
		}
	}
}
