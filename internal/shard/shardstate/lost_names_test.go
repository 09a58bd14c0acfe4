package shardstate_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// lostInode is an inode that the fixture never creates, and lostToken that of its lease.
const lostInode, lostToken = 1 << 30, 5

func (f *fixture) applyWrite(write *metapb.Write) *metapb.NamespaceResult {
	return f.apply(f.newChange(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})).Operation.GetNamespace()
}

func newLostCreateMark(inode, directory uint64, name string) *metapb.Write {
	return &metapb.Write{
		Inode: inode, MarksLostWrites: true, Fence: &metapb.WriteFence{Token: lostToken}, LostCreate: &metapb.Create{Directory: directory, Name: []byte(name)},
	}
}

func (f *fixture) markLostCreate(name string) *metapb.NamespaceResult {
	return f.applyWrite(newLostCreateMark(lostInode, root, name))
}

func (f *fixture) createInRoot(name string, continuesName bool) uint64 {
	result := f.applyWrite(&metapb.Write{Inode: f.index, Create: &metapb.Create{Directory: root, Name: []byte(name), ContinuesName: continuesName, IsTruncating: !continuesName}})
	require.Zero(f.t, result.Errno)
	return result.Inode
}

func (f *fixture) changeEntry(name string, expectedInode, inode uint64) syscall.Errno {
	step := &metapb.EntryStep{Directory: root, Name: []byte(name), ExpectedInode: expectedInode, Inode: inode}
	if inode != 0 {
		step.Type = syscall.S_IFREG
	}
	return syscall.Errno(f.apply(f.newTransaction(nil, step)).Operation.GetNamespace().GetErrno())
}

// isMarked reports whether a link of file is refused.
func (f *fixture) isMarked(file uint64) bool {
	errno := f.changeEntry(fmt.Sprint("link", f.index), 0, file)
	require.Contains(f.t, []syscall.Errno{0, syscall.EIO}, errno)
	return errno != 0
}

func TestLostCreateMarksOnlyTheFileThatContinuesItsName(t *testing.T) {
	for _, continuesName := range []bool{false, true} {
		f := newFixtureOfVersion(t, volume.ClusterVersion4)
		earlier := f.createInRoot("earlier", continuesName)
		require.Equal(t, earlier, f.markLostCreate("earlier").Inode)
		require.EqualValues(t, syscall.ENOENT, f.markLostCreate("later").Errno)
		f.reloadState()
		for _, file := range []uint64{earlier, f.createInRoot("later", continuesName)} {
			require.Equal(t, continuesName, f.isMarked(file))
			require.Zero(t, f.applyWrite(&metapb.Write{Inode: file, TruncateSize: new(uint64), Fence: &metapb.WriteFence{Token: lostToken + 1}}).Errno)
			require.False(t, f.isMarked(file))
		}
		f.markLostCreate("earlier")
		require.False(t, f.isMarked(earlier), "a mark has undone a later truncation")
	}
}

func TestLostNameEndsWhenItIsAdded(t *testing.T) {
	f := newFixtureOfVersion(t, volume.ClusterVersion4)
	other := f.createInRoot("other", true)
	f.markLostCreate("name")
	require.Zero(t, f.changeEntry("name", 0, other))
	require.EqualValues(t, syscall.EEXIST, f.markLostCreate("name").Errno)
	require.False(t, f.isMarked(other))
	require.Zero(t, f.changeEntry("name", other, 0))
	f.reloadState()
	require.False(t, f.isMarked(f.createInRoot("name", true)))
}

func TestMarkOfACommittedCreateLeavesItsNameAlone(t *testing.T) {
	f := newFixtureOfVersion(t, volume.ClusterVersion4)
	file := f.createInRoot("name", false)
	require.Zero(t, f.changeEntry("second", 0, file))
	require.Zero(t, f.changeEntry("name", file, 0))
	require.Equal(t, file, f.applyWrite(newLostCreateMark(file, root, "name")).Inode)
	require.True(t, f.isMarked(file))
	require.False(t, f.isMarked(f.createInRoot("name", true)))
}

func TestInvalidLostCreateStoresNoName(t *testing.T) {
	f := newFixtureOfVersion(t, volume.ClusterVersion4)
	require.EqualValues(t, syscall.ESTALE, f.applyWrite(newLostCreateMark(lostInode, lostInode+1, "name")).Errno)
	require.EqualValues(t, syscall.EINVAL, f.markLostCreate("a/b").Errno)
	write := newLostCreateMark(lostInode, root, "name")
	write.TruncateSize = new(uint64)
	require.EqualValues(t, syscall.ESTALE, f.applyWrite(write).Errno)
	require.False(t, f.isMarked(f.createInRoot("name", true)))
}

func TestOldestLostNameIsReplacedAtTheLimit(t *testing.T) {
	f := newFixtureOfVersion(t, volume.ClusterVersion4)
	for index := range shardstate.MaxLostNameCount + 1 {
		f.markLostCreate(fmt.Sprint(index))
	}
	f.reloadState()
	require.False(t, f.isMarked(f.createInRoot("0", true)))
	require.True(t, f.isMarked(f.createInRoot("1", true)))
	require.True(t, f.isMarked(f.createInRoot(fmt.Sprint(shardstate.MaxLostNameCount), true)))
}

func TestVersion3IgnoresLostCreates(t *testing.T) {
	f := &fixture{t: t, store: kv.NewMemory(), index: 1}
	f.reloadState()
	entry := f.newChange(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: newLostCreateMark(lostInode, root, "name")}})
	entry.ClusterVersion = uint32(volume.ClusterVersion3)
	f.index++
	require.EqualValues(t, syscall.ESTALE, f.state.Apply(f.store, f.index, entry).Operation.GetNamespace().GetErrno())
	require.False(t, f.isMarked(f.createInRoot("name", true)))
}

func TestCreateOfVersion3TakesTheMarkOfALostName(t *testing.T) {
	f := newFixtureOfVersion(t, volume.ClusterVersion4)
	f.markLostCreate("name")
	require.True(t, f.isMarked(f.applyWrite(&metapb.Write{Inode: f.index, Create: &metapb.Create{Directory: root, Name: []byte("name")}}).Inode))
}

func TestRemovedPlaceholderEndsItsLostName(t *testing.T) {
	f := newFixtureOfVersion(t, volume.ClusterVersion4)
	continuing := f.createInRoot("present", true)
	f.markLostCreate("absent")
	for _, name := range []string{"absent", "present"} {
		f.applyWrite(&metapb.Write{Inode: lostInode, LostCreate: &metapb.Create{Directory: root, Name: []byte(name)}})
	}
	f.reloadState()
	require.False(t, f.isMarked(continuing))
	require.False(t, f.isMarked(f.createInRoot("absent", true)))
}

func TestTombstonesProveOnlyWhatTheirPeriodCovers(t *testing.T) {
	const lostSession = 7
	steps := map[rune]func(*fixture){
		'f': func(f *fixture) { f.apply(newFence(lostSession)) },
		'e': (*fixture).expireAndRejoin,
		'p': (*fixture).endTombstonePeriod,
		'r': func(f *fixture) { require.Zero(t, f.changeEntry("name", f.createInRoot("name", false), 0)) },
		'o': func(f *fixture) { require.Zero(t, f.changeEntry("other", f.createInRoot("other", false), 0)) },
	}
	// a is the acceptance, f the fence of its session, e an expiry and p the end of its period. r removes the name, and o another.
	for history, expected := range map[string]syscall.Errno{
		"aefo": 0, "aoef": 0, "aeo": 0, "eafo": 0, "aefeo": 0, "epaefo": 0, "aefp": 0,
		"aefr": syscall.EIDRM, "eafr": syscall.EIDRM,
		"afre": syscall.ECANCELED, "aefpre": syscall.ECANCELED, "eafpre": syscall.ECANCELED, "aefop": syscall.ECANCELED, "aeprefo": syscall.ECANCELED,
	} {
		f, token := newFixtureOfVersion(t, volume.ClusterVersion4), uint64(0)
		for _, step := range history {
			if step == 'a' {
				token = volume.GetFirstWriteToken(f.index)
			} else {
				steps[step](f)
			}
			f.reloadState()
		}
		create := &metapb.Create{Directory: root, Name: []byte("name"), IsRestoration: true, LostSession: lostSession}
		require.EqualValues(t, expected, f.applyWrite(&metapb.Write{Inode: f.index, Create: create, Fence: &metapb.WriteFence{Token: token}}).Errno, history)
	}
}

func TestRestorationUndoesNoRemoval(t *testing.T) {
	f := newFixtureOfVersion(t, volume.ClusterVersion4)
	restore := func(name string, token uint64) syscall.Errno {
		create := &metapb.Create{Directory: root, Name: []byte(name), IsRestoration: true}
		return syscall.Errno(f.applyWrite(&metapb.Write{Inode: f.index, Create: create, Fence: &metapb.WriteFence{Token: token}}).Errno)
	}
	require.Zero(t, f.changeEntry("earlier", f.createInRoot("earlier", false), 0))
	token := volume.GetFirstWriteToken(f.index)
	file := f.createInRoot("removed", false)
	require.Zero(t, restore("earlier", token))
	require.Equal(t, syscall.EEXIST, restore("removed", token))
	require.Zero(t, f.changeEntry("removed", file, 0))
	require.Equal(t, syscall.ECANCELED, restore("removed", token))
}

func TestVersion5NeitherRestoresNorMarksALostName(t *testing.T) {
	f := newFixtureOfVersion(t, volume.ClusterVersion4)
	continuing := f.createInRoot("present", true)
	f.markLostCreate("earlier")
	f.version = volume.ClusterVersion5
	require.False(t, f.isMarked(f.createInRoot("earlier", true)))
	for _, name := range []string{"present", "absent"} {
		require.EqualValues(t, syscall.EIDRM, f.markLostCreate(name).Errno)
	}
	restoration := &metapb.Create{Directory: root, Name: []byte("absent"), IsRestoration: true}
	require.EqualValues(t, syscall.EIDRM, f.applyWrite(&metapb.Write{Inode: f.index, Create: restoration}).Errno)
	f.reloadState()
	require.False(t, f.isMarked(continuing))
	require.False(t, f.isMarked(f.createInRoot("absent", true)))

	require.Zero(t, f.applyWrite(newLostCreateMark(continuing, root, "present")).Errno)
	require.True(t, f.isMarked(continuing), "the mark of a committed create applies")
}
