package client

import (
	"fmt"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// SessionStore keeps the credential of a client's session for the process that replaces it after a crash.
// [Connect] ends the stored session first, so that none of its requests in flight applies after one of the new client.
// Only one client at a time may use a store.
type SessionStore interface {
	// LoadSession returns the argument of the last StoreSession, or no bytes.
	LoadSession() ([]byte, error)
	// StoreSession is called before a session makes its first request.
	StoreSession(session []byte) error
}

// ExpectSuccessor precedes a Close after which another client with the same [SessionStore] retains the open files.
// The cluster then keeps the unlinked ones until that client has connected, as it does after a crash.
func (client *Client) ExpectSuccessor() { client.inodes.router.ExpectSuccessor() }

// loadSessionToken returns nil if store is nil or empty.
func loadSessionToken(store SessionStore) (token *metapb.SessionToken, err error) {
	if store == nil {
		return nil, nil
	}
	encoded, err := store.LoadSession()
	if err == nil && len(encoded) > 0 {
		token = &metapb.SessionToken{}
		err = token.UnmarshalVT(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("load the previous session: %w", err)
	}
	return token, nil
}

func storeSessionToken(options *Options, session *router.Session) {
	if options.SessionStore == nil {
		return
	}
	encoded, err := session.Token().MarshalVT()
	if err == nil {
		err = options.SessionStore.StoreSession(encoded)
	}
	if err != nil {
		options.Logger.Error("the session was not stored, so a successor cannot fence it", "session", session.ID(), "error", err)
	}
}
