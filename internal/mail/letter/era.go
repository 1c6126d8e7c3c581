package letter

import "harborline.example/voltmesh/internal/mail/mark"

// eraUnit leaves room for the era's age, which the records of earlier releases have and nobody reads.
const eraUnit = 4

// PublishEra returns the number for a name's record. It grows with the era, and is 1 for the first.
func PublishEra(era mark.Term) uint64 { return uint64(era)*eraUnit + 1 }

// PublishedEra returns the era of PublishEra. It takes 0, for no record, as the first era.
func PublishedEra(published uint64) mark.Term { return mark.Term((max(published, 1) - 1) / eraUnit) }
