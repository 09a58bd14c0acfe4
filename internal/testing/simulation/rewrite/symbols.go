package rewrite

import (
	"go/types"
	"slices"
	"strings"
)

// qualifier is the name under which rewritten files import package virtual. Generated variables start with it too.
const qualifier = "_virtual"

// replacedNames lists, by import path, the symbols that package virtual declares under the same name.
var replacedNames = map[string][]string{
	"context":      {"Cause", "WithCancel", "WithCancelCause", "WithDeadline", "WithDeadlineCause", "WithTimeout", "WithTimeoutCause"},
	"crypto/rand":  {"Int", "Read", "Text"},
	"maps":         {"All", "DeleteFunc", "Keys", "Values"},
	"math/rand/v2": {"N"},
	"os":           {"Getegid", "Geteuid", "Hostname"},
	"runtime":      {"GOMAXPROCS", "Gosched", "NumCPU", "SetFinalizer"},
	"sync":         {"Cond", "Mutex", "NewCond", "Once", "OnceFunc", "OnceValue", "OnceValues", "Pool", "RWMutex", "WaitGroup"},
	"time":         {"After", "AfterFunc", "NewTicker", "NewTimer", "Now", "Since", "Sleep", "Tick", "Ticker", "Timer", "Until"},
}

// renamedSymbols holds those that it declares under another name.
var renamedSymbols = map[string]string{
	"context.AfterFunc": "AfterContext",
	"crypto/tls.Client": "NewTLSClient",
	"crypto/tls.Server": "NewTLSServer",
}

// generators holds the expressions whose methods replace the functions of a package's global generator.
var generators = map[string]string{"math/rand": "GetLegacyRandom()", "math/rand/v2": "GetRandom()"}

// preemptedMethods are where a task of the main module may be descheduled.
var preemptedMethods = []string{"(*sync.Mutex).Lock", "(*sync.RWMutex).Lock", "(*sync.RWMutex).RLock"}

const verifyMethod = "(*crypto/x509.Certificate).Verify"

// findSymbolReplacement returns the expression that replaces a package-level symbol.
func findSymbolReplacement(symbol types.Object) (replacement string, isReplaced bool) {
	path, name := symbol.Pkg().Path(), symbol.Name()
	_, isFunction := symbol.(*types.Func)
	switch {
	case slices.Contains(replacedNames[path], name):
		return qualifier + "." + name, true
	case renamedSymbols[path+"."+name] != "":
		return qualifier + "." + renamedSymbols[path+"."+name], true
	case generators[path] != "" && isFunction && !strings.HasPrefix(name, "New"):
		return qualifier + "." + generators[path] + "." + name, true
	}
	return "", false
}

// getCoreType returns the underlying type of typ, or that of the first term of a type parameter's constraint.
func getCoreType(typ types.Type) types.Type {
	switch underlying := typ.Underlying().(type) {
	case *types.Interface:
		if _, isParameter := typ.(*types.TypeParam); isParameter && underlying.NumEmbeddeds() > 0 {
			return getCoreType(underlying.EmbeddedType(0))
		}
	case *types.Union:
		return getCoreType(underlying.Term(0).Type())
	}
	return typ.Underlying()
}

// mayContainPointers reports whether a map key of typ can depend on an address.
func mayContainPointers(typ types.Type) bool {
	switch underlying := typ.Underlying().(type) {
	case *types.Basic:
		return underlying.Kind() == types.UnsafePointer
	case *types.Array:
		return mayContainPointers(underlying.Elem())
	case *types.Struct:
		return slices.ContainsFunc(slices.Collect(underlying.Fields()), func(field *types.Var) bool { return mayContainPointers(field.Type()) })
	}
	return true
}
