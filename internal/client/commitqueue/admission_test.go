package commitqueue_test

import "testing"

func TestUnansweredExtentsAreBounded(t *testing.T) {
	runScripts(t, map[string]func(*script){
		"a commit waits until an earlier one is answered": func(s *script) {
			for _, name := range []string{"a", "b", "c"} {
				s.addBuffered(name).ExtentCount = 2000
			}
			s.requireActions("submit a", "submit b after a")
			s.answer("a", nil)
			s.requireActions("finish a", "submit c after b")
		},
	})
}
