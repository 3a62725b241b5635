package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

// SegmentReader streams a segment file and verifies it on the way. It returns
// ErrDamaged in place of the last bytes, so a damaged segment is never complete.
type SegmentReader struct {
	// Length is the size of the file.
	Length int

	file      *os.File
	digest    media.Digest
	hash      hash.Hash
	remaining int
	onDamage  func()
}

// OpenSegment opens a segment file. It or the reader calls onDamage before it returns ErrDamaged.
func (s *Segments) OpenSegment(digest media.Digest, onDamage func()) (*SegmentReader, error) {
	reader := &SegmentReader{digest: digest, hash: sha256.New(), onDamage: onDamage}
	var err error
	if reader.file, err = os.Open(s.getPath(digest)); err != nil {
		return nil, reader.classifyError(err)
	}
	info, err := reader.file.Stat()
	if err == nil && info.Size() == 0 {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, errors.Join(reader.classifyError(err), reader.Close())
	}
	reader.Length, reader.remaining = int(info.Size()), int(info.Size())
	return reader, nil
}

// classifyError separates damage from failures that say nothing about the file, such as a lack of descriptors.
func (r *SegmentReader) classifyError(err error) error {
	if disk.IsDamaged(err) || errors.Is(err, os.ErrPermission) || errors.Is(err, ErrDamaged) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		r.onDamage()
		return fmt.Errorf("read segment %s: %w", r.digest, ErrDamaged)
	}
	return err
}

// Read implements io.Reader.
func (r *SegmentReader) Read(buffer []byte) (int, error) {
	if r.remaining == 0 {
		return 0, io.EOF
	}
	chunk := buffer[:min(len(buffer), r.remaining)]
	if _, err := io.ReadFull(r.file, chunk); err != nil {
		return 0, r.classifyError(err)
	}
	r.hash.Write(chunk)
	if len(chunk) == r.remaining && media.Digest(r.hash.Sum(nil)) != r.digest {
		return 0, r.classifyError(ErrDamaged)
	}
	r.remaining -= len(chunk)
	return len(chunk), nil
}

// ReadAt implements io.ReaderAt. It does not check the digest.
func (r *SegmentReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.file.ReadAt(buffer, offset)
}

// Close implements io.Closer.
func (r *SegmentReader) Close() error { return r.file.Close() }
