package main

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk is a file system in memory whose syncs take time. A sync makes nothing durable before it returns.
type disk struct {
	*vfs.MemFS
	// syncLatency is the mean, to which a fault adds slowdown.
	syncLatency time.Duration
	slowdown    time.Duration
}

// cloneAfterCrash returns the disk that a crash leaves. survivingPercent of the unsynced blocks and directory entries survive.
func (device *disk) cloneAfterCrash(survivingPercent int) *disk {
	settings := vfs.CrashCloneCfg{UnsyncedDataPercent: survivingPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	return &disk{MemFS: device.CrashClone(settings), syncLatency: device.syncLatency}
}

func (device *disk) waitForSync() {
	time.Sleep(device.slowdown + rand.N(2*device.syncLatency))
}

func (device *disk) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return diskFile{file, device}, nil
}

func (device *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return device.wrapFile(device.MemFS.Create(name, category))
}

func (device *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return device.wrapFile(device.MemFS.OpenReadWrite(name, category, options...))
}

func (device *disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return device.wrapFile(device.MemFS.ReuseForWrite(oldName, newName, category))
}

func (device *disk) OpenDir(name string) (vfs.File, error) {
	return device.wrapFile(device.MemFS.OpenDir(name))
}

type diskFile struct {
	vfs.File
	device *disk
}

func (file diskFile) Sync() error {
	file.device.waitForSync()
	return file.File.Sync()
}

func (file diskFile) SyncData() error {
	file.device.waitForSync()
	return file.File.SyncData()
}
