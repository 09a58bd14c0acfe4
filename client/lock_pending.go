package client

import (
	"context"

	"github.com/kivane/kivo/internal/lockclient"
	"github.com/kivane/kivo/internal/volume"
)

func (handle *Handle) getLockManager() *lockclient.Manager { return lockclient.NewManager(nil) }

func (handle *Handle) getLockSession() lockclient.Session { return nil }

func (handle *Handle) commitCreate(context.Context) (volume.InodeID, error) { return 0, errPending }

func (handle *Handle) discardUnleasedState() {}
