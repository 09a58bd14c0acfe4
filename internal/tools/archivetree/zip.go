package archivetree

import (
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/charmap"

	"github.com/kivane/kivo/internal/volume"
)

// These are the values of PKWARE's APPNOTE.TXT, except creatorNTFS, which is Info-ZIP's.
const (
	encryptedFlag, utf8Flag                           = 1 << 0, 1 << 11
	methodBzip2                                       = 12
	creatorFAT, creatorUnix, creatorHPFS, creatorNTFS = 0, 3, 6, 11

	tagUnicodePath, tagExtendedTime, tagInfoZipUnix, tagPKWareUnix = 0x7075, 0x5455, 0x5855, 0x000d
)

var (
	errForeignIndex       = errors.New("the archive is truncated or damaged: its central directory lacks its first entry")
	errAmbiguousBackslash = errors.New("its name is in an unknown code page, in which a backslash may be a part of a character: pack it with UTF-8 names")
)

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
	archive.RegisterDecompressor(methodBzip2, func(input io.Reader) io.ReadCloser { return io.NopCloser(bzip2.NewReader(input)) })
	archive.RegisterDecompressor(zstd.ZipMethodWinZip, zstd.ZipDecompressor())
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
	if entry.Flags&encryptedFlag != 0 {
		return errors.New("it is encrypted")
	}
	header := entry.FileHeader
	var err error
	if header.Name, err = decodeZipName(&header); err != nil {
		return err
	}
	// The Finder's second tree holds only metadata. Without its first component, it would merge with the content.
	if tree.options.StripCount > 0 && strings.HasPrefix(header.Name, "__MACOSX/") {
		return nil
	}
	content, err := entry.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	mode := getZipMode(header)
	current := member{
		path: header.Name, mode: zipFileTypes[mode.Type()] | uint32(mode.Perm()), modifyTime: getZipTime(&header),
		content: &countingReader{ctx: ctx, source: content}, size: header.UncompressedSize64,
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

// findExtraField returns the data of the first extra field of header that has tag, or nil.
func findExtraField(header *zip.FileHeader, tag uint16) []byte {
	for fields := header.Extra; len(fields) >= 4; {
		end := 4 + int(binary.LittleEndian.Uint16(fields[2:]))
		if end > len(fields) {
			break
		}
		if binary.LittleEndian.Uint16(fields) == tag {
			return fields[4:end]
		}
		fields = fields[end:]
	}
	return nil
}

// decodeZipName returns the path of header with slashes, and in UTF-8 unless a Unix system wrote other bytes.
func decodeZipName(header *zip.FileHeader) (string, error) {
	name, creator := header.Name, header.CreatorVersion>>8
	// The field has a version, the checksum of the name that it replaces, and its own name.
	switch field := findExtraField(header, tagUnicodePath); {
	case header.Flags&utf8Flag != 0:
	case len(field) > 5 && field[0] == 1 && binary.LittleEndian.Uint32(field[1:]) == crc32.ChecksumIEEE([]byte(name)):
		name = string(field[5:])
	case !utf8.ValidString(name) && (creator == creatorFAT || creator == creatorHPFS || creator == creatorNTFS):
		for index := 1; index < len(name); index++ {
			if name[index] == '\\' && name[index-1] >= utf8.RuneSelf {
				return "", errAmbiguousBackslash
			}
		}
		// The archive does not name its code page. unzip assumes this one.
		var err error
		if name, err = charmap.CodePage850.NewDecoder().String(name); err != nil {
			return "", err
		}
	}
	if creator == creatorFAT && !strings.Contains(name, "/") {
		name = strings.ReplaceAll(name, `\`, "/")
	}
	return name, nil
}

func getZipMode(header zip.FileHeader) fs.FileMode {
	mode, isFromFAT := header.Mode(), header.CreatorVersion>>8 == creatorFAT
	// Some programs on Unix claim to be on FAT, and add a Unix mode. unzip trusts it if the owner's permissions agree.
	if isFromFAT && mode.Perm()&0o700 == fs.FileMode(header.ExternalAttrs>>16)&0o700 {
		header.CreatorVersion = creatorUnix << 8
		mode = header.Mode()
	}
	// Only its name makes an entry with content a directory.
	if header.UncompressedSize64 > 0 && !strings.HasSuffix(header.Name, "/") {
		mode &^= fs.ModeDir
	}
	// Such entries have no permissions of their own.
	if mode.IsDir() && (header.CreatorVersion>>8 == creatorFAT || mode.Perm() == 0) {
		mode |= 0o777
	} else if mode.Perm() == 0 {
		mode |= 0o666
	}
	return mode
}

// getZipTime returns the modification time that unzip sets: that of a Unix field, or else the MS-DOS time, which is local.
func getZipTime(header *zip.FileHeader) time.Time {
	dosTime := header.ModTime() //nolint:staticcheck // Modified prefers fields that unzip ignores.
	var seconds []byte
	if field := findExtraField(header, tagExtendedTime); len(field) >= 5 && field[0]&1 != 0 {
		seconds = field[1:]
	} else if field := findExtraField(header, tagInfoZipUnix); len(field) >= 8 {
		seconds = field[4:]
	} else if field := findExtraField(header, tagPKWareUnix); len(field) >= 8 {
		seconds = field[4:]
	}
	// A value with the highest bit is either before 1970 or after 2038.
	if seconds != nil && (seconds[3] < 0x80 || dosTime.Year() >= 2038) {
		return time.Unix(int64(binary.LittleEndian.Uint32(seconds)), 0)
	}
	return time.Date(dosTime.Year(), dosTime.Month(), dosTime.Day(), dosTime.Hour(), dosTime.Minute(), dosTime.Second(), 0, time.Local)
}
