package scope

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Signer makes and verifies the proofs of one tenant, so that any node can check them without a lookup.
type Signer struct {
	// Key is the cluster's token key, which only nodes have.
	Key    []byte
	Tenant volume.TenantID
}

// The first byte of what a signature covers. The 25 bytes of that cannot be the input of a session token.
const (
	purposeChunk byte = 1 + iota
	purposeSessionChunks
	purposeInodeRange
)

func (signer Signer) sign(purpose byte, session, number uint64) uint64 {
	input := []byte{purpose}
	for _, field := range []uint64{uint64(signer.Tenant), session, number} {
		input = binary.BigEndian.AppendUint64(input, field)
	}
	digest := hmac.New(sha256.New, signer.Key)
	digest.Write(input)
	return binary.BigEndian.Uint64(digest.Sum(nil))
}

// SignSessionChunks returns the ticket for every chunk of one of the tenant's sessions.
func (signer Signer) SignSessionChunks(session uint64) uint64 {
	return signer.sign(purposeSessionChunks, session, 0)
}

// AddTickets lets the tenant read the chunks of extents.
func (signer Signer) AddTickets(extents []*metapb.Extent) {
	for _, extent := range extents {
		if chunk := extent.Chunk; chunk != nil {
			chunk.Ticket = signer.sign(purposeChunk, chunk.Session, chunk.Counter)
		}
	}
}

// HasTicket reports whether the tenant may read chunk.
func (signer Signer) HasTicket(chunk *metapb.ChunkReference) bool {
	ticket := chunk.GetTicket()
	return ticket == signer.sign(purposeChunk, chunk.GetSession(), chunk.GetCounter()) || ticket == signer.SignSessionChunks(chunk.GetSession())
}

// GrantInodeRange returns the proof that inodeRange is delegated to session.
func (signer Signer) GrantInodeRange(session uint64, inodeRange uint32) *metapb.InodeRangeGrant {
	return &metapb.InodeRangeGrant{InodeRange: inodeRange, Signature: signer.sign(purposeInodeRange, session, uint64(inodeRange))}
}
