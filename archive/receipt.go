package archive

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

var receiptFormat = codec.Format{Name: "receipt", Magic: "LPR", Version: 1}

// WriteReceipt writes what is needed to show, offline, that a set of files is
// this version of f: the manifest's proof and every hash below it, but none of
// the files' bytes.
func (f *Folder) WriteReceipt(ctx context.Context, w io.Writer) error {
	if f.Block == nil {
		return fmt.Errorf("%w: a dry run has no proof, and so no receipt", client.ErrBadInput)
	}
	file, err := f.Block.Proof.MarshalBinary()
	if err != nil {
		return err
	}
	out := bufio.NewWriter(w) // keeps its first error for Flush
	out.Write(receiptFormat.Header())
	writeFrame(out, file)
	writeFrame(out, f.Block.Data)
	copying := f.source(ctx)
	copying.used = func(chunk []byte) error { return writeFrame(out, chunk) }
	if err := f.walk(ctx, walk{source: copying, visit: copying.skipContent}, f.Top()); err != nil {
		return err
	}
	return out.Flush()
}

// skipContent fetches what checking a file would, and checks nothing.
func (s source) skipContent(e Entry) error {
	if e.Size == 0 || e.content.depth == 0 {
		return nil
	}
	l := lists{source: s}
	return l.skim(e.content, make(map[blob]bool))
}

func writeFrame(w io.Writer, data []byte) error {
	_, err := w.Write(append(binary.AppendUvarint(nil, uint64(len(data))), data...))
	return err
}

// readFrame returns io.EOF only if the input ends before the frame begins.
func readFrame(r *bufio.Reader, limit int) ([]byte, error) {
	head, err := r.Peek(binary.MaxVarintLen32)
	if len(head) == 0 || err != nil && err != io.EOF {
		return nil, err
	}
	size, n := binary.Uvarint(head)
	if n <= 0 || n > 1 && head[n-1] == 0 || size > uint64(limit) {
		return nil, fmt.Errorf("%w: a length is cut short, padded or over %d", ErrFormat, limit)
	}
	r.Discard(n)
	data := make([]byte, size)
	if _, err = io.ReadFull(r, data); err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, fmt.Errorf("%w: cut short", ErrFormat)
	}
	return data, err
}

// BeginsAsReceipt reports whether r starts with a receipt's header and a well-formed proof, as no other file does by chance.
func BeginsAsReceipt(r io.Reader) bool {
	_, err := receiptReader{bufio.NewReader(r)}.proof()
	return err == nil
}

// IsReceipt tells a receipt from a proof by its first bytes, without consuming any of them.
func IsReceipt(r *bufio.Reader) bool {
	magic, _ := r.Peek(len(receiptFormat.Magic))
	return string(magic) == receiptFormat.Magic
}

// VerifyReceipt checks a receipt and, unless path is empty, that the tree at
// path has exactly the names, bytes and links in it. Times and permissions may
// differ. It uses no network, and returns the manifest's proof.
//
// A bad receipt gives [proof.ErrInvalid], and other files give [ErrMismatch].
func VerifyReceipt(receipt io.Reader, path string, v *proof.Verifier, now proof.Time) (proof.Verified, error) {
	verified, _, err := VerifyFolder(receipt, path, v, now)
	return verified, err
}

// VerifyFolder is VerifyReceipt, and also returns the manifest. If the files differ, the error is a [*Mismatch].
func VerifyFolder(receipt io.Reader, path string, v *proof.Verifier, now proof.Time) (proof.Verified, *Manifest, error) {
	r := receiptReader{bufio.NewReader(receipt)}
	verified, manifest, err := r.head(v, now)
	if err == nil {
		err = r.body(&manifest, path)
	}
	if errors.Is(err, ErrFormat) || errors.Is(err, proof.ErrContent) {
		err = fmt.Errorf("%w: the receipt is damaged: %w", proof.ErrInvalid, err)
	}
	if err != nil {
		return proof.Verified{}, nil, err
	}
	return verified, &manifest, nil
}

type receiptReader struct{ *bufio.Reader }

func (r receiptReader) frame(limit int) ([]byte, error) {
	data, err := readFrame(r.Reader, limit)
	if err == io.EOF {
		return nil, fmt.Errorf("%w: cut short", ErrFormat)
	}
	return data, err
}

// proof reads the header and the proof, and does not verify it.
func (r receiptReader) proof() (*proof.Proof, error) {
	start, _ := r.Peek(len(receiptFormat.Header()))
	if _, err := receiptFormat.CutHeader(start); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	r.Discard(len(start))
	file, err := r.frame(proof.MaxProofBytes)
	if err != nil {
		return nil, err
	}
	p := new(proof.Proof)
	return p, p.UnmarshalBinary(file)
}

// head reads the proof, and the manifest that it proves.
func (r receiptReader) head(v *proof.Verifier, now proof.Time) (verified proof.Verified, m Manifest, err error) {
	p, err := r.proof()
	if err != nil {
		return verified, m, err
	}
	if verified, err = v.Verify(p, now); err != nil {
		return verified, m, err
	}
	data, err := r.frame(proof.MaxBlockBytes)
	if err == nil {
		err = p.Proposal.CheckContent(data)
	}
	if err != nil {
		return verified, m, err
	}
	m, err = parseRoot(data)
	return verified, m, err
}

// body reads all that is below a manifest and, unless path is empty, compares it with the tree there.
// A receipt repeats a listing each time that it is named, so its own length bounds even a walk in the first format.
func (r receiptReader) body(m *Manifest, path string) (err error) {
	chunks := source{fetch: func(b blob) ([]byte, error) { return r.chunk(b.Hash) }}
	if path == "" {
		err = walk{source: chunks, visit: chunks.skipContent}.below(m, m.Top())
	} else {
		err = compare(chunks, m, path)
	}
	if err != nil {
		return err
	}
	if _, err := r.ReadByte(); err != io.EOF {
		return fmt.Errorf("%w: trailing bytes", ErrFormat)
	}
	return nil
}

// chunk returns the next chunk, which must have a hash. So it serves a walk in the order of the one that wrote the receipt.
func (r receiptReader) chunk(hash proof.Hash) ([]byte, error) {
	data, err := r.frame(proof.MaxBlockBytes)
	if err == nil && proof.ContentRoot(data) != hash {
		return nil, proof.ErrContent
	}
	return data, err
}
