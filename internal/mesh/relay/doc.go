// Package relay moves packets up the voltage toward their destination. It keeps the circuit in step with the
// links, splits packets between links in proportion to current, and queues them fairly and without loss.
//
// Bodies follow the current (route.go, rotor.go). A packet leaves it in these cases:
//
//	aim.go         a short packet takes the quickest links to one anchor
//	race.go        a copy of one that goes very far tries another anchor
//	footprint.go   an answer retraces its question, and the request that answer
//	scout.go       a copy looks for a way round a link that has fallen silent
//	tether.go      mail retraces a packet from a node whose field no longer reaches its anchor
//	aside.go       a packet avoids a relay that passes nothing on
//	trail.go       two ends follow their signed beacons, past a member that poses as one of them
//
// Under load, price.go moves traffic off a hot link, queue.go shares the link, custody.go has friends keep what this
// node has no room for, and limit.go tells senders what to refuse.
//
// Voltages, tethers, traces and notices of a delay are not signed. So a member that lies can fill the table of fields,
// make fields wider, spend the urgent allowance of senders whose way it joins, have offers refused for a name
// that it relays for or poses as, and put off a resend by 20 s at a time.
// None of that can give a wrong answer, since only the two ends can seal a datagram.
package relay
