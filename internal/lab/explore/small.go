package explore

// FirstBroken visits every state that a model's steps reach from the zero state, with room for 2^bits. It is for a small model
// that names none of its steps, and returns the first promise that is broken, if any.
func FirstBroken[S any](bits int, steps func(s S, visit func(next *S, broken string))) (states int64, broken string) {
	expand := func(s *S, visit func(Step, *S, string)) string {
		steps(*s, func(next *S, broken string) { visit(Step{}, next, broken) })
		return ""
	}
	return Space[S]{NewExpander: func() Expander[S] { return expand }}.Exhaust(bits)
}
