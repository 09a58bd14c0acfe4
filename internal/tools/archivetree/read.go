package archivetree

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	tarBlockSize = 512
	// maxTrailerSize bounds the padding after the end of a tar archive.
	maxTrailerSize = 64 << 20
	// The types of GNU tar's --label, and of a directory under --listed-incremental.
	typeGNULabel, typeGNUDirectory = 'V', 'D'
)

var (
	errUnknownFormat = errors.New("it is no zip archive, and no tar archive that is plain or compressed by gzip, bzip2 or zstd")
	errNoEndMarker   = errors.New("the archive is truncated or damaged: its last entry is not followed by the end marker and zeros only")
	// paddingErrors are what the decompressors return for bytes that follow a complete stream, after they have verified its checksum.
	paddingErrors = []error{gzip.ErrHeader, bzip2.StructuralError("bad magic value in continuation file"), zstd.ErrMagicMismatch}
)

// Read returns the tree of the archive in input. The caller closes it. An archive without entries is an error.
func Read(ctx context.Context, input io.Reader, options Options) (*Tree, error) {
	contents, err := createUnlinkedFile()
	if err != nil {
		return nil, err
	}
	tree := &Tree{options: options, contents: contents}
	tree.Root = tree.newInode(syscall.S_IFDIR|0o777, time.Now())
	buffered := bufio.NewReader(&countingReader{ctx: ctx, source: input})
	// A plain tar archive starts with a name, which may look like any signature.
	start, _ := buffered.Peek(tarBlockSize)
	if _, tarErr := tar.NewReader(bytes.NewReader(start)).Next(); !errors.Is(tarErr, tar.ErrHeader) && len(start) == tarBlockSize {
		err = tree.readTar(ctx, buffered)
	} else {
		err = tree.readBySignature(ctx, buffered, string(start))
	}
	if err == nil && len(tree.Root.Children) == 0 {
		err = errors.New("the archive has no entry to extract")
	}
	if err == nil && !options.AllowsExternalLinks {
		err = checkSymlinks([]*Inode{tree.Root}, "")
	}
	if err != nil {
		_ = tree.Close() // Nothing is read from the file any more.
		return nil, err
	}
	return tree, nil
}

func createUnlinkedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "kivo-extract-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// countingReader also ends with ctx.
type countingReader struct {
	ctx      context.Context
	source   io.Reader
	readSize int64
	// nonzeroEnd is the offset after the last byte that was not 0.
	nonzeroEnd int64
}

func (reader *countingReader) Read(buffer []byte) (int, error) {
	if reader.ctx.Err() != nil {
		return 0, context.Cause(reader.ctx)
	}
	count, err := reader.source.Read(buffer)
	if size := len(bytes.TrimRight(buffer[:count], "\x00")); size > 0 {
		reader.nonzeroEnd = reader.readSize + int64(size)
	}
	reader.readSize += int64(count)
	return count, err
}

func (tree *Tree) readBySignature(ctx context.Context, input *bufio.Reader, start string) error {
	switch {
	case strings.HasPrefix(start, "PK"):
		return tree.readZip(ctx, input)
	case strings.HasPrefix(start, "\x1f\x8b"):
		decompressor, err := gzip.NewReader(input)
		if err != nil {
			return err
		}
		return tree.readTar(ctx, decompressor)
	case strings.HasPrefix(start, "BZh"):
		return tree.readTar(ctx, bzip2.NewReader(input))
	case new(zstd.Header).Decode([]byte(start)) == nil:
		decompressor, err := zstd.NewReader(input)
		if err != nil {
			return err
		}
		defer decompressor.Close()
		return tree.readTar(ctx, decompressor)
	}
	if _, err := input.Peek(len(start) + 1); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return errUnknownFormat
}

var tarFileTypes = map[byte]uint32{
	tar.TypeReg: syscall.S_IFREG, tar.TypeCont: syscall.S_IFREG, tar.TypeGNUSparse: syscall.S_IFREG, tar.TypeDir: syscall.S_IFDIR, tar.TypeSymlink: syscall.S_IFLNK,
	typeGNUDirectory: syscall.S_IFDIR,
}

func (tree *Tree) readTar(ctx context.Context, input io.Reader) error {
	counter := &countingReader{ctx: ctx, source: input}
	for archive := tar.NewReader(counter); ; {
		entryEnd := counter.readSize
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			return checkTarEnd(counter, entryEnd)
		case err != nil:
			return err
		}
		if err = tree.addTarEntry(header, archive); err == nil {
			// Next would skip the content of a stripped entry, which would then pass for the end marker.
			_, err = copyLimited(io.Discard, archive, tree.options.MaxSize)
		}
		if err != nil {
			return fmt.Errorf("entry %q: %w", header.Name, err)
		}
	}
}

func (tree *Tree) addTarEntry(header *tar.Header, content io.Reader) error {
	fileType := tarFileTypes[header.Typeflag]
	switch {
	case header.Typeflag == typeGNULabel:
		return nil
	case header.Typeflag == tar.TypeXGlobalHeader:
		// tar.Reader does not apply these to the following entries.
		for _, keyword := range []string{"path", "linkpath", "size", "mtime"} {
			if _, isSet := header.PAXRecords[keyword]; isSet {
				return fmt.Errorf("a global header with the keyword %q is not supported", keyword)
			}
		}
		return nil
	case fileType == syscall.S_IFREG && strings.HasSuffix(header.Name, "/"):
		fileType = syscall.S_IFDIR
	}
	return tree.addMember(member{
		path: header.Name, mode: fileType | uint32(header.Mode&0o777), modifyTime: header.ModTime,
		target: header.Linkname, isHardLink: header.Typeflag == tar.TypeLink, content: content, size: uint64(header.Size),
	})
}

// checkTarEnd reads the rest of input, and requires whole blocks of zeros after the entry that ends at entryEnd.
// tar.Reader also returns io.EOF if its input ends after an extended header, and at a zeroed range that precedes further entries.
func checkTarEnd(input *countingReader, entryEnd int64) error {
	// A decompressor verifies its checksum at the end of its input.
	_, err := copyLimited(io.Discard, input, maxTrailerSize)
	if err != nil && !slices.ContainsFunc(paddingErrors, func(padding error) bool { return errors.Is(err, padding) }) {
		return err
	}
	markerOffset := (entryEnd + tarBlockSize - 1) / tarBlockSize * tarBlockSize
	if input.readSize < markerOffset+tarBlockSize || input.nonzeroEnd > markerOffset {
		return errNoEndMarker
	}
	return nil
}
