package commitqueue_test

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/commitqueue"
	"github.com/kivane/kivo/internal/volume"
)

var (
	errNoSpace = errors.New("no space")
	errDenied  = errors.New("denied")
	errEnded   = errors.New("ended")
	testUpload = commitqueue.Upload{Size: volume.MaxChunkSize}
)

type namedCommit struct {
	commitqueue.Commit
	name string
}

// script drives a queue and describes its actions as text.
type script struct {
	t       *testing.T
	queue   commitqueue.Queue[*namedCommit]
	commits map[string]*namedCommit
	now     time.Time
	// submissions holds the name of the commit for each sequence, from 1.
	submissions []string
}

// addBuffered adds a sealed commit of buffered changes.
func (s *script) addBuffered(name string, uploads ...commitqueue.Upload) *namedCommit {
	added := s.addAtomic(name)
	added.IsBuffered = true
	for _, upload := range uploads {
		added.StartUpload(upload)
	}
	return added
}

func (s *script) addAtomic(name string) *namedCommit {
	added := &namedCommit{name: name}
	added.Seal()
	s.commits[name] = added
	s.queue.Append(added)
	return added
}

func (s *script) answer(name string, err error) {
	s.t.Helper()
	answered := s.commits[name]
	require.True(s.t, answered.IsAwaitingAnswer(answered.Sequence()))
	s.queue.Answer(answered, err)
}

// startUnconfirmed submits the commit "a" with one running upload.
func (s *script) startUnconfirmed() *namedCommit {
	s.t.Helper()
	started := s.addBuffered("a", testUpload)
	s.queue.Await()
	s.requireActions("submit a")
	return started
}

func (s *script) requireActions(expected ...string) {
	s.t.Helper()
	verbs := map[commitqueue.ActionKind]string{
		commitqueue.Submit: "submit", commitqueue.AwaitRecovery: "await recovery", commitqueue.Confirm: "confirm",
		commitqueue.ConfirmIrrevocably: "irrevocably confirm",
		commitqueue.Repeat:             "repeat", commitqueue.Finish: "finish",
	}
	var actual []string
	for action := s.queue.Next(s.now); action.Kind != commitqueue.None; action = s.queue.Next(s.now) {
		text := verbs[action.Kind] + " " + action.Commit.name
		if action.Predecessor != 0 {
			text += " after " + s.submissions[action.Predecessor-1]
		}
		if action.Err != nil {
			text += ": " + action.Err.Error()
		}
		actual = append(actual, text)
		switch action.Kind {
		case commitqueue.Submit:
			s.submissions = append(s.submissions, action.Commit.name)
			action.Commit.EndSubmit(uint64(len(s.submissions)), nil)
		case commitqueue.Repeat:
			if action.Commit.name == "a" {
				action.Commit.StartUpload(testUpload)
			}
		default:
		}
	}
	require.Equal(s.t, expected, actual)
}

func runScripts(t *testing.T, scripts map[string]func(*script)) {
	for name, run := range scripts {
		t.Run(name, func(t *testing.T) { run(&script{t: t, commits: map[string]*namedCommit{}}) })
	}
}

func TestConfirmation(t *testing.T) {
	runScripts(t, map[string]func(*script){
		"a save takes one round trip until the last instant before RollbackFreeTime": func(s *script) {
			saved := s.startUnconfirmed()
			s.answer("a", nil)
			s.requireActions()
			s.now = s.now.Add(volume.RollbackFreeTime - 1)
			saved.EndUpload(testUpload, nil)
			s.requireActions("irrevocably confirm a", "finish a")
		},
		"the confirmation precedes a late answer, once": func(s *script) {
			saved := s.startUnconfirmed()
			saved.EndUpload(testUpload, nil)
			s.requireActions()
			saved.MarkAnswerLate()
			s.requireActions("irrevocably confirm a after a")
			s.now = s.now.Add(time.Minute)
			s.answer("a", nil)
			s.requireActions("finish a")
		},
		"from RollbackFreeTime on, no confirmation precedes the answer": func(s *script) {
			saved := s.startUnconfirmed()
			saved.MarkAnswerLate()
			s.requireActions()
			s.now = s.now.Add(volume.RollbackFreeTime)
			saved.EndUpload(testUpload, nil)
			s.requireActions()
		},
		"from RollbackFreeTime on, a save waits for its confirmation": func(s *script) {
			saved := s.startUnconfirmed()
			saved.EndUpload(testUpload, nil)
			s.now = s.now.Add(volume.RollbackFreeTime)
			s.answer("a", nil)
			s.requireActions("confirm a")
			saved.EndConfirmation(false, nil)
			s.requireActions("finish a")
		},
		"a commit with a failed upload succeeds if recovery confirms it": func(s *script) {
			saved := s.startUnconfirmed()
			saved.EndUpload(testUpload, errNoSpace)
			s.requireActions()
			s.answer("a", nil)
			s.requireActions("await recovery a")
			saved.EndRecovery(nil)
			s.requireActions("confirm a")
			saved.EndConfirmation(false, nil)
			s.requireActions("finish a")
		},
		"a rollback repeats the later commits after their answers, and stores the chunks first": func(s *script) {
			saved := s.startUnconfirmed()
			s.addBuffered("b")
			s.requireActions("submit b after a")
			s.answer("a", nil)
			s.now = s.now.Add(volume.RecoveryAge)
			saved.EndUpload(testUpload, nil)
			s.requireActions("confirm a")
			saved.EndConfirmation(true, syscall.EIO)
			s.requireActions()
			s.answer("b", syscall.EIO)
			s.requireActions("repeat a", "repeat b")
			saved.EndUpload(testUpload, nil)
			s.requireActions("submit a", "submit b after a")
		},
	})
}

func TestFailures(t *testing.T) {
	runScripts(t, map[string]func(*script){
		"no commit is chained past one whose upload failed": func(s *script) {
			s.addBuffered("earlier")
			failing := s.addBuffered("a", testUpload)
			s.queue.Await()
			s.requireActions("submit earlier", "submit a after earlier")
			failing.EndUpload(testUpload, errNoSpace)
			s.addBuffered("b")
			s.requireActions("submit b after a")
			s.answer("earlier", nil)
			s.answer("a", nil)
			s.answer("b", nil)
			s.requireActions("finish earlier", "await recovery a")
		},
		"a loss discards later buffered changes, and no atomic one": func(s *script) {
			failing := s.addBuffered("a", testUpload)
			s.addAtomic("chmod")
			s.addBuffered("b")
			failing.EndUpload(testUpload, errNoSpace)
			s.requireActions("finish a: no space", "submit chmod")
			s.answer("chmod", nil)
			s.requireActions("finish chmod", "finish b: no space")
		},
		"a rejected atomic change loses no buffered change": func(s *script) {
			s.addAtomic("chmod")
			s.addBuffered("append").IsSingleUse = true
			s.requireActions("submit chmod", "submit append after chmod")
			s.answer("chmod", errDenied)
			s.requireActions("finish chmod: denied", "submit append")
			require.False(s.t, s.commits["append"].IsAwaitingAnswer(2), "the answer to the first submission is stale")
		},
		"a failure waits for the earlier commits": func(s *script) {
			s.addBuffered("earlier")
			s.addBuffered("a", testUpload).EndUpload(testUpload, errNoSpace)
			s.requireActions("submit earlier")
			s.answer("earlier", nil)
			s.requireActions("finish earlier", "finish a: no space")
		},
		"the end of the session fails every commit": func(s *script) {
			s.startUnconfirmed()
			s.addAtomic("chmod")
			s.queue.Abort(errEnded)
			s.requireActions("finish a: ended", "finish chmod: ended")
		},
	})
}

func TestAdmission(t *testing.T) {
	requireStoredFirst := func(s *script, uploads ...commitqueue.Upload) {
		s.requireActions()
		for _, upload := range uploads {
			s.commits["a"].EndUpload(upload, nil)
		}
		s.requireActions("submit a")
	}
	runScripts(t, map[string]func(*script){
		"no caller waits": func(s *script) {
			s.addBuffered("a", testUpload)
			requireStoredFirst(s, testUpload)
		},
		"the commit cannot be repeated": func(s *script) {
			s.addBuffered("a", testUpload).IsSingleUse = true
			s.queue.Await()
			requireStoredFirst(s, testUpload)
		},
		"uploads are delayed": func(s *script) {
			delayed := commitqueue.Upload{Size: 1, IsDelayed: true}
			s.addBuffered("a", delayed)
			s.queue.Await()
			requireStoredFirst(s, delayed)
		},
		"too much is uploading": func(s *script) {
			s.addBuffered("a", slices.Repeat([]commitqueue.Upload{testUpload}, 5)...)
			s.queue.Await()
			requireStoredFirst(s, testUpload)
		},
		"the previous commit was answered before an earlier one": func(s *script) {
			s.addBuffered("a")
			s.addBuffered("b")
			s.requireActions("submit a", "submit b after a")
			s.answer("b", nil)
			s.addBuffered("c")
			s.requireActions()
			s.answer("a", nil)
			s.requireActions("finish a", "finish b", "submit c")
		},
		"the chain stays below the shard's limit": func(s *script) {
			s.startUnconfirmed()
			var expected []string
			for index, previous := 1, "a"; index < volume.MaxPendingWriteCount; index++ {
				name := s.addBuffered(fmt.Sprint(index)).name
				expected, previous = append(expected, "submit "+name+" after "+previous), name
			}
			s.requireActions(expected[:volume.MaxPendingWriteCount/2-1]...)
		},
	})
}
