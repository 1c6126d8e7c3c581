// Package fleet runs a scenario on real processes: one voltmesh a node, each with its own sockets and its data on a
// real disk, joined by the lab's UDP relay and driven through the public client. All but Doubts needs Linux.
//
// Nodes run with GOMAXPROCS=1. Time 0 comes when every node says that it has settled, and all that usable links join know the
// same landmarks. Each node has a long poll on its inbox and one on its outcomes. A row is offered once, at its time. It waits
// only for earlier rows between the same ends, and for the API of a sender that has just started.
//
// Figures count from time 0:
//   - Bytes on links come from the relay.
//   - Counters come from each node's status, at the end and 100 ms before each kill or pause. What it counted after that is
//     missed.
//   - Processor time is the kernel's, over the time that the process was not killed or paused. It includes serving the clients.
//   - Memory is the anonymous pages every 5 s, and the private pages at the end.
//   - Stretch comes from up to 500 traces after the run.
//
// Many machines have no coordinator. Each lines the nodes up by town and takes its part of the line, and they exchange only the
// nodes' packets. Each finds by itself that its nodes have settled, and does not compare their landmarks with other machines'.
//
// A machine that may lose its power keeps a journal. An offer is in it before it is made, a read before it is acknowledged, and
// the figures whenever all nodes have been killed. Folders are synced before the first start and after each snapshot, rollback
// and wipe, but the lab never syncs what a node wrote. Cuts and faults of disks that fell due meanwhile are done on return.
package fleet
