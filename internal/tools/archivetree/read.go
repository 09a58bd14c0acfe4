package archivetree

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kivane/kivo/internal/volume"
)

const (
	tarBlockSize = 512
	// maxTrailerSize bounds the padding after the end of a tar archive.
	maxTrailerSize = 64 << 20
)

var (
	errUnknownFormat = errors.New("it is no zip archive, and no tar archive that is plain or compressed by gzip, bzip2 or zstd")
	errNoEndMarker   = errors.New("the archive is truncated or damaged: its last entry is not followed by the end marker and zeros only")
	errForeignIndex  = errors.New("the archive is truncated or damaged: its central directory lacks its first entry")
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
	case strings.HasPrefix(start, "\x28\xb5\x2f\xfd"):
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
		case header.Typeflag == tar.TypeXGlobalHeader:
			continue
		}
		err = tree.addMember(member{
			path: header.Name, mode: tarFileTypes[header.Typeflag] | uint32(header.Mode&0o777), modifyTime: header.ModTime,
			target: header.Linkname, isHardLink: header.Typeflag == tar.TypeLink, content: archive,
		})
		if err == nil {
			// Next would skip the content of a stripped entry, which would then pass for the end marker.
			_, err = copyLimited(io.Discard, archive, tree.options.MaxSize)
		}
		if err != nil {
			return fmt.Errorf("entry %q: %w", header.Name, err)
		}
	}
}

// checkTarEnd reads the rest of input, and requires whole blocks of zeros after the entry that ends at entryEnd.
// tar.Reader also returns io.EOF if its input ends after an extended header, and at a zeroed range that precedes further entries.
func checkTarEnd(input *countingReader, entryEnd int64) error {
	// A decompressor verifies its checksum at the end of its input. gzip.ErrHeader follows that check, if the compressed stream is padded.
	if _, err := copyLimited(io.Discard, input, maxTrailerSize); err != nil && !errors.Is(err, gzip.ErrHeader) {
		return err
	}
	markerOffset := (entryEnd + tarBlockSize - 1) / tarBlockSize * tarBlockSize
	if input.readSize < markerOffset+tarBlockSize || input.nonzeroEnd > markerOffset {
		return errNoEndMarker
	}
	return nil
}

// readZip first copies input, because the index of a zip archive is at its end.
func (tree *Tree) readZip(ctx context.Context, input io.Reader) error {
	file, err := createUnlinkedFile()
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := copyLimited(file, input, tree.options.MaxSize)
	if err != nil {
		return err
	}
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return err
	}
	if err := checkZipStart(file, archive); err != nil {
		return err
	}
	for _, entry := range archive.File {
		if err := tree.addZipEntry(ctx, entry); err != nil {
			return fmt.Errorf("entry %q: %w", entry.Name, err)
		}
	}
	return nil
}

// checkZipStart requires that archive lists the entry at the start of file. If file is truncated, zip.NewReader may
// have found the central directory of another archive that file stores without compression.
func checkZipStart(file io.ReaderAt, archive *zip.Reader) error {
	const localHeaderSize, nameSizeOffset, extraSizeOffset = 30, 26, 28
	header := make([]byte, localHeaderSize)
	if _, err := file.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !bytes.HasPrefix(header, []byte("PK\x03\x04")) {
		return nil // The archive is empty, or starts with the marker of a split archive.
	}
	expected := localHeaderSize + int64(binary.LittleEndian.Uint16(header[nameSizeOffset:])) + int64(binary.LittleEndian.Uint16(header[extraSizeOffset:]))
	for _, entry := range archive.File {
		if offset, err := entry.DataOffset(); err != nil || offset == expected {
			return err
		}
	}
	return errForeignIndex
}

var zipFileTypes = map[fs.FileMode]uint32{0: syscall.S_IFREG, fs.ModeDir: syscall.S_IFDIR, fs.ModeSymlink: syscall.S_IFLNK}

func (tree *Tree) addZipEntry(ctx context.Context, entry *zip.File) error {
	const encryptedFlag, dosCreator = 1, 0
	if entry.Flags&encryptedFlag != 0 {
		return errors.New("it is encrypted")
	}
	header, isFromDOS := entry.FileHeader, entry.CreatorVersion>>8 == dosCreator
	if isFromDOS {
		header.Name = strings.ReplaceAll(header.Name, `\`, "/")
	}
	mode := header.Mode()
	// Such entries have no permissions of their own.
	if mode.IsDir() && (isFromDOS || mode.Perm() == 0) {
		mode |= 0o777
	} else if mode.Perm() == 0 {
		mode |= 0o666
	}
	content, err := entry.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	current := member{
		path: header.Name, mode: zipFileTypes[mode.Type()] | uint32(mode.Perm()), modifyTime: header.Modified, content: &countingReader{ctx: ctx, source: content},
	}
	if mode.Type() == fs.ModeSymlink {
		target, err := io.ReadAll(io.LimitReader(content, volume.MaxSymlinkSize+1))
		if err != nil {
			return err
		}
		current.target = string(target)
	}
	return tree.addMember(current)
}
