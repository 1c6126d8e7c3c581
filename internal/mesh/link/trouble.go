package link

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// versionMemory is how long another version is believed after its last packet. It outlasts the gap between idle dials.
const versionMemory = 4 * idleRedial

// A mismatch is another wire version that the friend seems to speak. Nothing proves who sent such a packet, so it
// only explains a link that is down anyway, and is never answered.
type mismatch struct {
	version byte
	until   time.Duration // 0 if there is none
}

// hearOtherVersion takes a packet that this version cannot read. In every version a dial starts with its sender's ID.
func (s *Set) hearOtherVersion(now time.Duration, from Endpoint, first byte, sender wire.ID) {
	for l := range s.All() {
		named := first&kindMask == kindDial && sender == l.ID
		placed := !isRadio(from) && (from == l.address || from == l.configured || slices.Contains(l.spares, from))
		if named || placed {
			l.noteMismatch(now, first>>versionShift)
		}
	}
}

// noteMismatch takes this node's own version for a release that has it, but is too old to link to.
func (l *Link) noteMismatch(now time.Duration, version byte) {
	switch {
	case l.session != nil:
	case l.mismatch.until == 0: // one report, however many versions a forger tries
		l.mismatch = mismatch{version, now + versionMemory}
		l.wake()
		l.set.troubled(l)
	case version == l.mismatch.version:
		l.mismatch.until = now + versionMemory
	}
}

func (s *Set) troubled(l *Link) {
	if s.Troubled != nil {
		s.Troubled(l)
	}
}

func (l *Link) noteDistance() {
	was := l.distant
	if l.distant = l.meter.confirmed >= troublesomeRoundTrip; l.distant && !was {
		l.set.troubled(l)
	}
}

// Trouble says what the link knows to be wrong with it, or is empty.
func (l *Link) Trouble() string {
	if self := &l.set.self; self.Notices.Tied(self.Certificate.Name) {
		return "the authority has given this node's name to two keys, and neither has it now: replace it once more"
	} else if self.Notices.ShutsOut(self.Certificate) || self.Notices.WouldShutOut(self.Certificate, l.set.clashes.against) {
		return `the volunteer who enrolled this node has been withdrawn, and had not listed it: give this node's card to the authority, for "voltmesh network list --import FILE --withdrawn"`
	} else if self.Notices.MayShutOut(self.Certificate, l.set.clashes.against) {
		return `the volunteer who enrolled this node has been withdrawn, and may not have listed it: give this node's card to the authority, for "voltmesh network list --import FILE --withdrawn"`
	} else if self.Notices.Overrule(self.Certificate) {
		return fmt.Sprintf("the authority has taken this node's name from its keys. If its certificate is the newest, the authority has gone back to a backup: %s there, and replace the key once more",
			self.Notices.Remedy(self.Certificate.Name))
	}
	if l.mismatch.until != 0 && l.mismatch.version == Version {
		return "it runs a release that is too old to link to, so no mail crosses this link: ask its owner to upgrade it"
	}
	if l.mismatch.until != 0 {
		remedy := "ask its owner to upgrade it"
		if l.mismatch.version > Version {
			remedy = "upgrade this node"
		}
		return fmt.Sprintf("it speaks protocol version %d, and this node version %d, so no mail crosses this link: %s", l.mismatch.version, Version, remedy)
	}
	if l.twin.until != 0 {
		return fmt.Sprintf("it seems to be cloned: another copy with the same key keeps dialling from %s; stop one of the two", l.twin.from)
	}
	if l.UsedUp() {
		return "its airtime is used up, so mail takes another way or waits"
	}
	if l.distant {
		return fmt.Sprintf("its round trip takes %s, so mail that crosses it is slow", l.meter.confirmed.Round(time.Second))
	}
	if s := l.session; s != nil && s.tellsFine && !s.takesFine && l.narrows.fine.misses >= mostMisses {
		return fmt.Sprintf("packets of %d bytes do not arrive, and it must be upgraded to take shorter ones", l.narrows.fine.longest+Overhead)
	}
	if size := l.narrows.reported(); size > 0 {
		return fmt.Sprintf("packets of %d bytes do not arrive, so they are sent in parts", size+Overhead)
	}
	if l.underrating.early == underratedAfter {
		return fmt.Sprintf("its kbit_s of %d holds it back, as the wire seems at least twice as fast: raise that, or remove it", l.pacer.nominal)
	}
	return ""
}

// OtherKey reports whether the latest dial in the friend's name was not made with the keys that this end knows. Like a
// mismatch, it proves nothing, and only explains a link that is down.
func (l *Link) OtherKey(now time.Duration) bool { return l.session == nil && now < l.otherKeyUntil }
