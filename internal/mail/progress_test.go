package mail

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"harborline.example/voltmesh/internal/wire"
)

const modelSize = 60

// wander changes a progress and a naive model of it in the same random way.
func wander(random *rand.Rand, p *progress, model *[modelSize]verdict) {
	for range random.IntN(12) {
		n := 1 + random.Uint64N(modelSize-1)
		s := span{n, min(modelSize, n+1+random.Uint64N(3))}
		if n = min(p.next+random.Uint64N(3), modelSize-1); random.IntN(2) == 0 && model[n] == undecided {
			p.take(n)
			model[n], s = taken, span{1, n}
		} else {
			p.refuse(s)
		}
		for i := s.from; i < s.to; i++ {
			if model[i] == undecided {
				model[i] = refused
			}
		}
	}
}

func TestProgressMatchesANaiveModel(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var modelA [modelSize]verdict
		a := progress{next: 1}
		wander(random, &a, &modelA)
		b, modelB := a.brief(), modelA
		wander(random, &a, &modelA)
		wander(random, &b, &modelB)
		merged := a.merge(&b)
		for n := uint64(1); n < modelSize; n++ {
			want := max(modelA[n], modelB[n])
			if modelA[n] == taken || modelB[n] == taken {
				want = taken
			}
			if a.verdict(n) != modelA[n] || merged.verdict(n) != want {
				t.Fatalf("seed %d, number %d: %+v and %+v give %+v", seed, n, a, b, merged)
			}
		}
		if other := b.merge(&a); !reflect.DeepEqual(merged, other) {
			t.Fatalf("seed %d: %+v one way, and %+v the other", seed, merged, other)
		}
		if read := readProgress(wire.NewReader(merged.append(nil)), maxGaps); !reflect.DeepEqual(read, merged) {
			t.Fatalf("seed %d: %+v is read as %+v", seed, merged, read)
		}
	}
}

func TestGapsAreForgottenOnlyOnceSettled(t *testing.T) {
	p := progress{next: 1}
	n := uint64(2)
	for ; p.take(n); n += 2 {
		p.prune(1)
	}
	if len(p.gaps) != maxGaps || p.verdict(1) != refused {
		t.Fatalf("%+v", p)
	}
	if p.prune(n - 1); !p.take(n) || p.verdict(1) != forgotten || p.verdict(n-1) != refused {
		t.Fatalf("%+v", p)
	}
}
