package comet

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/cometbft/cometbft/consensus"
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
