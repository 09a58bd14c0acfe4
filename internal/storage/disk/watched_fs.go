package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Watch returns fileSystem with the opens, reads, writes and syncs of its files reported to the watchdog.
func (watchdog *Watchdog) Watch(fileSystem vfs.FS) vfs.FS { return watchedFS{fileSystem, watchdog} }

type watchedFS struct {
	vfs.FS
	watchdog *Watchdog
}

func (fs watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs watchedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &watchedFile{file, fs.watchdog}, nil
}

func (fs watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.watchdog.endCall(fs.watchdog.beginCall(Reads))
	return fs.wrapFile(fs.FS.Open(name, options...))
}

func (fs watchedFS) OpenDir(name string) (vfs.File, error) { return fs.wrapFile(fs.FS.OpenDir(name)) }

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.watchdog.endCall(fs.watchdog.beginCall(Writes))
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs watchedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.watchdog.endCall(fs.watchdog.beginCall(Writes))
	return fs.wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

type watchedFile struct {
	vfs.File
	watchdog *Watchdog
}

func (file *watchedFile) ReadAt(data []byte, offset int64) (int, error) {
	defer file.watchdog.endCall(file.watchdog.beginCall(Reads))
	return file.File.ReadAt(data, offset)
}

func (file *watchedFile) Write(data []byte) (int, error) {
	defer file.watchdog.endCall(file.watchdog.beginCall(Writes))
	return file.File.Write(data)
}

func (file *watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer file.watchdog.endCall(file.watchdog.beginCall(Writes))
	return file.File.WriteAt(data, offset)
}

func (file *watchedFile) Sync() error {
	defer file.watchdog.endCall(file.watchdog.beginCall(Writes))
	return file.File.Sync()
}

func (file *watchedFile) SyncData() error {
	defer file.watchdog.endCall(file.watchdog.beginCall(Writes))
	return file.File.SyncData()
}

func (file *watchedFile) SyncTo(length int64) (isFullSync bool, err error) {
	defer file.watchdog.endCall(file.watchdog.beginCall(Writes))
	return file.File.SyncTo(length)
}
