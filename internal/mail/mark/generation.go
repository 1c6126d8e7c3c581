package mark

import "harborline.example/voltmesh/internal/identity"

// A term's top bits are the generation of the keys that made it. So the numbers and eras of a name's new keys are above
// all that the old ones could use, and each says whose it is.
const generationShift = 56

// FirstTerm is that of a new log with keys of that generation, and its first era.
func FirstTerm(g identity.Generation) Term { return Term(g) << generationShift }

// Generation is that of the keys that made the term.
func (t Term) Generation() identity.Generation { return identity.Generation(t >> generationShift) }

// The bit below those is set from the first catch-up that may have lost history. Such a one may know of no earlier term,
// and have any time of day. With the bit, its term is still above all those of the first era.
const afterLoss Term = 1 << (generationShift - 1)

// AfterLoss returns a term that is neither below t, nor below any of the first era of its keys.
func (t Term) AfterLoss() Term { return max(t, FirstTerm(t.Generation())|afterLoss) }
