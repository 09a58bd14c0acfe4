// Package metapb holds the messages of the shard log and of the client metadata protocol.
package metapb

import "github.com/kivane/kivo/internal/volume"

// EncodeKey converts key to its message.
func EncodeKey(key volume.Key) *Key {
	return &Key{Inode: uint64(key.Inode), Kind: uint32(key.Kind), Name: []byte(key.Name)}
}

// Decode converts the message to a volume.Key.
func (key *Key) Decode() volume.Key {
	return volume.Key{Inode: volume.InodeID(key.GetInode()), Kind: volume.KeyKind(key.GetKind()), Name: string(key.GetName())}
}
