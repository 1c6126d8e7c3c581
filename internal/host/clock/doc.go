// Package clock gives the node its running time, and one alarm.
package clock
