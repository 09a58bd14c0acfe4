package control

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// ErrInvalidToken is returned for a token that this cluster did not issue.
var ErrInvalidToken = errors.New("the session token was not issued by this cluster")

const (
	tokenKeySize    = 32
	tokenSecretSize = 16
)

// tokenAuthority derives a session's secret from its ID and from a key that only nodes have.
type tokenAuthority struct {
	once sync.Once
	// key is set before isReady is closed.
	key     []byte
	isReady chan struct{}
}

func (authority *tokenAuthority) setKey(key []byte) {
	if len(key) > 0 {
		authority.once.Do(func() {
			authority.key = key
			close(authority.isReady)
		})
	}
}

func (authority *tokenAuthority) issueToken(ctx context.Context, session uint64) (*metapb.SessionToken, error) {
	select {
	case <-authority.isReady:
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for the control log: %w", ctx.Err())
	}
	digest := hmac.New(sha256.New, authority.key)
	digest.Write(binary.BigEndian.AppendUint64(nil, session))
	return &metapb.SessionToken{Session: session, Secret: digest.Sum(nil)[:tokenSecretSize]}, nil
}

// Authenticate returns the session that token was issued to, which may have ended since. It refuses a client of a discarded history.
func (service *Service) Authenticate(ctx context.Context, token *metapb.SessionToken) (volume.SessionID, error) {
	session, err := service.verifySecret(ctx, token)
	if err != nil {
		return 0, err
	}
	return session, service.checkPosition(ctx, token.GetPosition())
}

// verifySecret makes no round trip, and waits only until the node has first reached the control log.
func (service *Service) verifySecret(ctx context.Context, token *metapb.SessionToken) (volume.SessionID, error) {
	expected, err := service.tokens.issueToken(ctx, token.GetSession())
	if err != nil {
		return 0, err
	}
	if !hmac.Equal(expected.GetSecret(), token.GetSecret()) {
		return 0, ErrInvalidToken
	}
	return volume.SessionID(token.GetSession()), nil
}
