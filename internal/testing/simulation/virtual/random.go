package virtual

import (
	"encoding/base32"
	"io"
	"math/big"
	legacyrand "math/rand"
	"math/rand/v2"
)

var (
	source       = rand.NewPCG(0, 0)
	random       = rand.New(source)
	legacyRandom = legacyrand.New(legacySource{random})
)

type legacySource struct{ *rand.Rand }

func (source legacySource) Int63() int64 { return source.Int64() }

func (legacySource) Seed(int64) {}

// GetRandom returns the generator that replaces the functions of math/rand/v2.
func GetRandom() *rand.Rand { return random }

// GetLegacyRandom returns the generator that replaces the functions of math/rand.
func GetLegacyRandom() *legacyrand.Rand { return legacyRandom }

type integer interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// N replaces N of math/rand/v2.
func N[Integer integer](limit Integer) Integer {
	if limit <= 0 {
		panic("invalid argument to N")
	}
	return Integer(random.Uint64N(uint64(limit)))
}

// Read replaces Read of crypto/rand.
func Read(buffer []byte) (int, error) { return legacyRandom.Read(buffer) }

// Int replaces Int of crypto/rand.
func Int(_ io.Reader, limit *big.Int) (*big.Int, error) {
	return new(big.Int).Rand(legacyRandom, limit), nil
}

// Text replaces Text of crypto/rand.
func Text() string {
	var bits [20]byte
	_, _ = Read(bits[:])
	return base32.StdEncoding.EncodeToString(bits[:])
}
