package mark

import "harborline.example/voltmesh/internal/identity"

// A term's top bits are the generation of the keys that made it. So the numbers and eras of a name's new keys are above
// all that the old ones could use, and each says whose it is.
const generationShift = 56

// FirstTerm is that of a new log with keys of that generation, and its first era.
func FirstTerm(g identity.Generation) Term { return Term(g) << generationShift }

// Generation is that of the keys that made the term.
func (t Term) Generation() identity.Generation { return identity.Generation(t >> generationShift) }
