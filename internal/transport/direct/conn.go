package direct

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/proof"
)

// A record is the length of its contents, in two bytes, big-endian, and then the
// contents under AES-128-GCM. The nonce is the record's number, so none can be
// dropped, repeated or moved; only the end can be cut off, as any connection can.
const (
	lengthBytes = 2
	tagBytes    = 16
	// maxContentBytes makes a whole record fit one of the pool's buffers.
	maxContentBytes = 64<<10 - lengthBytes - tagBytes

	keyBytes = 16
	// recordsPerKey retires a key after 4 GiB at most, far inside GCM's limits.
	recordsPerKey = 1 << 16

	recordsPerWrite = 4
	readBufferBytes = 16 << 10
)

var errForged = errors.New("a record was changed on its way")

// A Conn is a connection whose handshake is done. One goroutine may read while another writes.
// After an error, even a deadline's, nothing more passes in that direction.
type Conn struct {
	net.Conn
	Remote proof.Key

	in, out *flow
	r       *bufio.Reader
	unread  []byte // of the last record
	lent    []byte // the pooled buffer that holds it, if r does not
}

// Write encrypts b straight into the buffer that it hands to the system.
func (c *Conn) Write(b []byte) (n int, err error) {
	records := min((len(b)+maxContentBytes-1)/maxContentBytes, recordsPerWrite)
	buf := pool.Get(min(len(b), records*maxContentBytes) + records*(lengthBytes+tagBytes))
	defer pool.Put(buf)
	for n < len(b) && c.out.err == nil {
		batch, sealed := b[n:min(len(b), n+records*maxContentBytes)], buf[:0]
		for contents := range slices.Chunk(batch, maxContentBytes) {
			sealed = c.out.seal(sealed, contents)
		}
		if _, c.out.err = c.Conn.Write(sealed); c.out.err == nil {
			n += len(batch)
		}
	}
	return n, c.out.err
}

// Read decrypts straight into b, if a whole record fits.
func (c *Conn) Read(b []byte) (n int, err error) {
	for n == 0 && len(b) > 0 && c.in.err == nil {
		if len(c.unread) == 0 {
			n, c.in.err = c.readRecord(b)
		} else {
			n = copy(b, c.unread)
			c.unread = c.unread[n:]
		}
		if len(c.unread) == 0 && c.lent != nil {
			pool.Put(c.lent)
			c.unread, c.lent = nil, nil
		}
	}
	return n, c.in.err
}

// Ready reports whether Read has something to return without asking the system.
func (c *Conn) Ready() bool {
	if len(c.unread) > 0 || c.r.Buffered() < lengthBytes {
		return len(c.unread) > 0
	}
	header, _ := c.r.Peek(lengthBytes)
	return c.r.Buffered() >= lengthBytes+int(binary.BigEndian.Uint16(header))+tagBytes
}

// readRecord puts the next record's contents in b, or else in c.unread.
func (c *Conn) readRecord(b []byte) (n int, err error) {
	header, err := c.take(lengthBytes)
	if err != nil {
		return 0, err
	}
	length := int(binary.BigEndian.Uint16(header))
	if length == 0 || length > maxContentBytes {
		return 0, errForged
	}
	sealed, err := c.take(length + tagBytes)
	if err != nil {
		return 0, err
	}
	if length > len(b) {
		c.unread, err = c.in.open(sealed[:0], sealed)
		return 0, err
	}
	contents, err := c.in.open(b[:0], sealed)
	return len(contents), err
}

// take returns the next n bytes from the socket, which are good until the next call.
func (c *Conn) take(n int) ([]byte, error) {
	if n > c.r.Size() {
		c.lent = pool.Get(n)
		_, err := io.ReadFull(c.r, c.lent)
		return c.lent, err
	}
	b, err := c.r.Peek(n)
	if err == nil {
		_, err = c.r.Discard(n)
	}
	return b, err
}

type key [keyBytes]byte

// A flow is the records that go one way.
type flow struct {
	key     key
	aead    cipher.AEAD
	records uint64
	nonce   [12]byte
	err     error
}

// advance readies the key and the nonce of the next record.
func (f *flow) advance() {
	if f.records%recordsPerKey == 0 {
		keys := sha256.Sum256(f.key[:])
		f.key = key(keys[:keyBytes])
		block, _ := aes.NewCipher(keys[keyBytes:]) // fails only for another length
		f.aead, _ = cipher.NewGCM(block)
	}
	binary.BigEndian.PutUint64(f.nonce[4:], f.records)
	f.records++
}

// seal appends a record to buf.
func (f *flow) seal(buf, contents []byte) []byte {
	f.advance()
	return f.aead.Seal(binary.BigEndian.AppendUint16(buf, uint16(len(contents))), f.nonce[:], contents, nil)
}

// open appends a record's contents to buf. The tag covers their length.
func (f *flow) open(buf, sealed []byte) ([]byte, error) {
	f.advance()
	contents, err := f.aead.Open(buf, f.nonce[:], sealed, nil)
	if err != nil {
		return nil, errForged
	}
	return contents, nil
}
