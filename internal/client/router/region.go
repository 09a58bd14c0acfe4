package router

import "github.com/kivane/kivo/internal/volume"

// GetRegion returns the region that the client runs in.
func (router *Router) GetRegion() volume.Region { return router.config.Region }
