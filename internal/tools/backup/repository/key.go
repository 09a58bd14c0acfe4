package repository

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"

	"filippo.io/age"
)

const maxKeyFileSize = 64 << 10

// Key encrypts and decrypts with age. A nil *Key leaves the bytes as they are.
type Key struct {
	identity  age.Identity
	recipient age.Recipient
}

// WriteNewKey generates a key, and writes it to a new file in the format of age-keygen.
func WriteNewKey(path string) error {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "# public key: %s\n%s\n", identity.Recipient(), identity)
	if err = cmp.Or(err, file.Sync(), file.Close()); err != nil {
		_ = os.Remove(path) // The first error is the cause.
	}
	return err
}

// linePadding matches what an editor or a paste can leave around a line, and age refuses.
var linePadding = regexp.MustCompile(`(?m)^[ \t]+|[ \t\r]+$`)

// LoadKey reads a file that holds one age identity.
func LoadKey(path string) (*Key, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("key: %w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxKeyFileSize))
	if err != nil {
		return nil, fmt.Errorf("key: %w", err)
	}
	// The error of ParseIdentities is omitted, because it can quote a secret.
	identities, _ := age.ParseIdentities(bytes.NewReader(linePadding.ReplaceAll(bytes.TrimPrefix(content, []byte("\ufeff")), nil)))
	if len(identities) == 1 {
		switch identity := identities[0].(type) {
		case *age.X25519Identity:
			return &Key{identity, identity.Recipient()}, nil
		case *age.HybridIdentity:
			return &Key{identity, identity.Recipient()}, nil
		}
	}
	return nil, fmt.Errorf("key file %q: expected one valid line that starts with AGE-SECRET-KEY-, as from 'kivo backup new-key'", path)
}

func (key *Key) encrypt(plaintext []byte) ([]byte, error) {
	if key == nil {
		return plaintext, nil
	}
	const headerAllowance, bytesPerTagByte = 2 << 10, 4 << 10
	ciphertext := bytes.NewBuffer(make([]byte, 0, len(plaintext)+len(plaintext)/bytesPerTagByte+headerAllowance))
	writer, err := age.Encrypt(ciphertext, key.recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(plaintext)
	err = cmp.Or(err, writer.Close())
	return ciphertext.Bytes(), err
}

// decrypt overwrites ciphertext. The plaintext is shorter, and age has read each block before it returns that block's plaintext.
func (key *Key) decrypt(ciphertext []byte) ([]byte, error) {
	if key == nil {
		return ciphertext, nil
	}
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), key.identity)
	if err != nil {
		return nil, err
	}
	for size := 0; ; {
		count, err := reader.Read(ciphertext[size:])
		if size += count; err == io.EOF {
			return ciphertext[:size], nil
		} else if err != nil {
			return nil, err
		}
	}
}
