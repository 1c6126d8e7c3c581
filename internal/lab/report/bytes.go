package report

// Bytes is what was sent on links, with all headers, by what it was for. Resends count.
// Packets that cross together share their headers, so the kinds add up to the link's bytes.
type Bytes struct {
	Bodies        uint64 `json:"bodies"`              // pieces of letters
	Receipts      uint64 `json:"receipts_and_probes"` // all else between the two ends of a letter
	Copies        uint64 `json:"copies"`              // all between a node and its keepers
	LookUps       uint64 `json:"look_ups"`            // what messages make the directory send
	Registrations uint64 `json:"registrations"`       // all else that it sends
	Notices       uint64 `json:"notices"`             // what relays tell senders of their queues
	Adverts       uint64 `json:"adverts"`             // but for those that ride in front of another packet
	Upkeep        uint64 `json:"link_upkeep"`         // handshakes, pings, pushing back and bare acknowledgements
}

// Kinds is how many kinds of bytes there are.
const Kinds = 8

// ByteKinds names the figures of [Bytes.List].
var ByteKinds = []string{"bodies", "receipts", "copies", "look-ups", "registrations", "notices", "adverts", "upkeep"}

func (b *Bytes) accounts() [Kinds]*uint64 {
	return [...]*uint64{&b.Bodies, &b.Receipts, &b.Copies, &b.LookUps, &b.Registrations, &b.Notices, &b.Adverts, &b.Upkeep}
}

// List gives the figures in the order of ByteKinds.
func (b Bytes) List() (list []uint64) {
	for _, count := range b.accounts() {
		list = append(list, *count)
	}
	return list
}

// Largest is the place in ByteKinds of the kind with the most bytes.
func (b Bytes) Largest() (largest int) {
	accounts := b.accounts()
	for i, count := range accounts {
		if *count > *accounts[largest] {
			largest = i
		}
	}
	return largest
}

// Total adds up the kinds.
func (b Bytes) Total() uint64 {
	return b.Bodies + b.Receipts + b.Copies + b.LookUps + b.Registrations + b.Notices + b.Adverts + b.Upkeep
}

// Plus adds two counts, kind by kind.
func (b Bytes) Plus(other Bytes) Bytes {
	more := other.accounts()
	for i, count := range b.accounts() {
		*count += *more[i]
	}
	return b
}

// Minus takes away an earlier count of the same links.
func (b Bytes) Minus(earlier Bytes) Bytes {
	less := earlier.accounts()
	for i, count := range b.accounts() {
		*count -= *less[i]
	}
	return b
}

// LinkBytes says what the links carried after time 0. A bridge is a link between two towns.
type LinkBytes struct {
	All     Bytes `json:"all"`
	Bridges Bytes `json:"bridges"`
	// BridgeRoutingShare is what adverts, look-ups and registrations took of the bridges' bytes.
	BridgeRoutingShare *float64 `json:"bridge_routing_share"`
	// DirectoryPerLinkS is the bytes of look-ups and registrations a second, as a mean for each direction.
	DirectoryPerLinkS *float64 `json:"directory_per_link_s"`
	// DirectoryMostPerS is the same for the direction that carried most.
	DirectoryMostPerS *float64   `json:"directory_most_per_s"`
	Busiest           []LinkFlow `json:"busiest"`
	Thinnest          []LinkFlow `json:"thinnest"`
}

// A LinkFlow is one direction of a link.
type LinkFlow struct {
	From     string  `json:"from"`
	To       string  `json:"to"`
	KbitPerS int     `json:"kbit_s"`
	Use      float64 `json:"use"`
	Bytes
}
