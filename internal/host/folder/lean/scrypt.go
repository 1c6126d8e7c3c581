package lean

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	//lint:ignore SA1019 no other package has the Salsa20/8 core, which scrypt is made of
	"golang.org/x/crypto/salsa20/salsa"
)

// A block is scrypt's unit for r = 8, which age always uses.
type block [blockSize]byte

const (
	blockSize = 1 << 10
	salsaSize = 64
)

// scrypt is RFC 7914's function, with N = 2^factor, r = 8 and p = 1. It keeps only as many of its N blocks as fit the memory,
// and computes each of the others again from the one that is kept before it. The result is the same, so a guess costs an
// attacker as much. Keeping one block in 8 takes under three times as long.
func scrypt(passphrase string, salt []byte, factor, memory, length int) ([]byte, error) {
	seed, err := pbkdf2.Key(sha256.New, passphrase, salt, 1, blockSize)
	if err != nil {
		return nil, err
	}
	n, stride := 1<<factor, 1
	for n/stride > max(1, memory/blockSize) {
		stride *= 2
	}
	x, kept := block(seed), make([]block, n/stride)
	for i := range n {
		if i%stride == 0 {
			kept[i/stride] = x
		}
		x.mix()
	}
	for range n {
		j := int(binary.LittleEndian.Uint32(x[blockSize-salsaSize:]) & uint32(n-1))
		v := kept[j/stride]
		for range j % stride {
			v.mix()
		}
		subtle.XORBytes(x[:], x[:], v[:])
		x.mix()
	}
	return pbkdf2.Key(sha256.New, passphrase, x[:], 1, length)
}

// mix is the RFC's scryptBlockMix.
func (b *block) mix() {
	in, x := *b, [salsaSize]byte(b[blockSize-salsaSize:])
	for i := range blockSize / salsaSize {
		subtle.XORBytes(x[:], x[:], in[i*salsaSize:])
		salsa.Core208(&x, &x)
		copy(b[i%2*blockSize/2+i/2*salsaSize:], x[:])
	}
}
