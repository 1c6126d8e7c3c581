package main

import "harborline.example/voltmesh/client"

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
