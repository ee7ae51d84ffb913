package comet

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"reflect"
	"syscall"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/autofile"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"
)

// logLeadsTo reports whether CometBFT, replaying its log, would get as far as a signature, and so have its lock again.
// It starts afresh without a word if the log lacks the block's beginning, and cuts the log off where it is damaged.
func logLeadsTo(path string, last *privval.FilePVLastSignState) (whole bool, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: read its log: %v", errHalted, cause)
		}
	}()
	log, err := openLog(path)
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
			return false, nil // even if it looks like a torn end, since the intent was synced
		}
		if m.Msg == intentToSign(last.SignBytes) {
			return true, nil
		}
		if encoded, err := consensus.WALToProto(m.Msg); err == nil {
			logged := encoded.GetMsgInfo()
			if logged != nil && logged.PeerID == "" && bytes.Equal(logged.Msg.GetVote().GetVote().GetSignature(), last.Signature) {
				return true, nil
			}
		}
	}
}

// intentToSign is a message that CometBFT's replay passes over. A vote reaches the log only after its record,
// so without this a log that has lost its end could not be told from one that a power cut has ended between the two.
func intentToSign(signBytes []byte) consensus.WALMessage {
	return types.EventDataRoundState{Step: fmt.Sprintf("signing %x", sha256.Sum256(signBytes))}
}

// logIntent durably logs that something is about to be signed.
func logIntent(rounds *consensus.State, signBytes []byte) error {
	files := logOf(rounds)
	if files == nil {
		return errors.New("the log is not open")
	}
	if err := writeMessage(files, intentToSign(signBytes)); err != nil {
		return err
	}
	return files.FlushAndSync()
}

func writeMessage(w io.Writer, m consensus.WALMessage) error {
	return consensus.NewWALEncoder(w).Encode(&consensus.TimedWALMessage{Time: time.Now(), Msg: m})
}

// openLog opens CometBFT's log for a look of our own.
func openLog(path string) (*consensus.BaseWAL, error) {
	defer ignoreHangUps()
	return consensus.NewWAL(path)
}

// ignoreHangUps must come before a log is closed. CometBFT listens for SIGHUP on a channel
// that it then closes, and the next such signal would make the whole process panic.
func ignoreHangUps() { signal.Ignore(syscall.SIGHUP) }

// logOf returns CometBFT's log, or nil until that has been opened. No method of its own does.
func logOf(rounds *consensus.State) *autofile.Group {
	if log, ok := (*privateField[consensus.WAL](rounds, "wal")).(*consensus.BaseWAL); ok {
		return log.Group()
	}
	return nil
}

// privateField returns a field of one of CometBFT's structs. It panics if a later version has none of that name and type.
func privateField[T any](of any, name string) *T {
	field := reflect.ValueOf(of).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// beginLog starts the log afresh after a block, unless it has the end of that block. CometBFT replays only
// from such an end, and logs none for a block that it has fetched, or had just saved when it was killed.
func beginLog(path string, after int64) error {
	log, err := openLog(path)
	if err != nil {
		return err
	}
	defer log.Group().Head.Close()
	if err := readThrough(log.Group()); err != nil {
		return err
	}
	rest, found, err := log.SearchForEndHeight(after, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
	if found {
		defer rest.Close()
		if err := cutTornEnd(path, rest); err != nil {
			return err
		}
		if info, err := os.Stat(path); err != nil || info.Size() > 0 {
			return err
		}
		// CometBFT would begin an empty file with the end of block 0, and so hide all of block 1 that is in older files.
		return replaceLogFile(path, types.EventDataRoundState{Step: "continued"})
	} else if err != nil {
		return err
	}
	return replaceLogFile(path, consensus.EndHeightMessage{Height: after})
}

// readThrough fails if the disk cannot read all of a log. CometBFT's search would take that for a damaged message, and skip it for ever.
func readThrough(log *autofile.Group) error {
	all, err := log.NewReader(log.MinIndex())
	if err != nil {
		return err
	}
	defer all.Close()
	_, err = io.Copy(io.Discard, all)
	return err
}

// replaceLogFile leaves one message in a file of the log. CometBFT syncs it before it signs anything.
func replaceLogFile(path string, m consensus.WALMessage) error {
	var file bytes.Buffer
	if err := writeMessage(&file, m); err != nil {
		return err
	}
	return os.WriteFile(path, file.Bytes(), 0o600)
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

// startLog opens the log for CometBFT, with its checks off from the first. They would otherwise run during a long replay.
func startLog(rounds *consensus.State, path string) error {
	defer ignoreHangUps()
	log, err := consensus.NewWAL(path, autofile.GroupHeadSizeLimit(0), autofile.GroupTotalSizeLimit(0))
	if err != nil {
		return err
	}
	log.SetLogger(rounds.Logger)
	if err := log.Start(); err != nil {
		return err
	}
	*privateField[consensus.WAL](rounds, "wal") = log
	return nil
}

// adoptLog takes over the checks on the size of the log, if that has been opened. CometBFT makes them on a
// goroutine that panics at any error of the disk, and has no setting for that.
func (h *halter) adoptLog(rounds *consensus.State) {
	if files := logOf(rounds); files != nil {
		autofile.GroupHeadSizeLimit(0)(files)
		autofile.GroupTotalSizeLimit(0)(files)
		files.HeadSizeLimit() // takes the lock under which CometBFT reads them
		h.log.Store(files)
	}
}

// limitLog keeps the log within its limits until ctx is done.
func (h *halter) limitLog(ctx context.Context) {
	for sleep(ctx, logCheckPause) {
		h.checkLog()
	}
}

// checkLog begins a new file if the newest is full, and removes the oldest while there is too much. An error of the disk ends the run.
func (h *halter) checkLog() {
	files := h.log.Load()
	if files == nil {
		return
	}
	h.checking.Lock()
	defer h.checking.Unlock()
	defer func() {
		if cause := recover(); cause != nil {
			h.fail(fmt.Errorf("%w: keep its log: %v", errHalted, cause))
		}
	}()
	info := files.ReadGroupInfo()
	if info.HeadSize >= maxLogFileBytes {
		files.RotateFile()
	}
	for i := info.MinIndex; i < info.MaxIndex && files.ReadGroupInfo().TotalSize >= maxLogBytes; i++ {
		os.Remove(fmt.Sprintf("%s.%03d", files.Head.Path, i)) // what stays costs only room
	}
}
