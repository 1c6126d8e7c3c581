package main

import (
	"fmt"

	"harborline.example/voltmesh/client"
)

// ratedAge is like age, but says so if it may be wrong.
func ratedAge(seconds float64, accuracy client.Accuracy) string {
	switch accuracy {
	case "":
		return age(seconds)
	case client.AtLeast:
		return "at least " + age(seconds)
	}
	return "about " + age(seconds)
}

// timeLeft adds the next smaller unit to what age says, which alone can be a third too little.
func timeLeft(seconds float64) string {
	switch s := int(seconds); {
	case s >= 2*86400 && s%86400 >= 3600:
		return fmt.Sprintf("%s %d h", age(seconds), s%86400/3600)
	case s >= 2*3600 && s < 2*86400 && s%3600 >= 60:
		return fmt.Sprintf("%s %d min", age(seconds), s%3600/60)
	}
	return age(seconds)
}
