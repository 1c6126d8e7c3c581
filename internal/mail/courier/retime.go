package courier

import "harborline.example/voltmesh/internal/mail/maillog"

// Retime moves the ages and the ends of the parcels on the shelf, before Open or after.
func (s *Service) Retime(retimings []maillog.Retiming) {
	for _, r := range retimings {
		for _, k := range s.shelf.parcels {
			s.shelf.log.Shift(r, k.record, k.home, &k.sealedAt, &k.until)
			for _, j := range k.onward {
				s.shelf.log.Shift(r, k.record, k.home, &j.sealedAt)
			}
		}
	}
}
