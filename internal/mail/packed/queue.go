package packed

const chunkSize = 256

// A queue lies in chunks. A slice would need twice its size whenever it moves.
type queue[T any] struct {
	chunks     [][]T
	first, len int // first is within the first chunk
}

func (q *queue[T]) at(i int) *T {
	n := uint(q.first + i)
	return &q.chunks[n/chunkSize][n%chunkSize]
}

func (q *queue[T]) push(v T) {
	n := (q.first + q.len) / chunkSize
	if n == len(q.chunks) {
		q.chunks = append(q.chunks, make([]T, 0, min(n, 1)*chunkSize)) // most queues stay short
	}
	q.chunks[n], q.len = append(q.chunks[n], v), q.len+1
}

func (q *queue[T]) dropFirst() {
	if q.first, q.len = q.first+1, q.len-1; q.first == chunkSize {
		q.chunks[0], q.chunks, q.first = nil, q.chunks[1:], 0
	}
}

// truncate takes a length below the present one.
func (q *queue[T]) truncate(length int) {
	n, rest := (q.first+length)/chunkSize, (q.first+length)%chunkSize
	clear(q.chunks[n+1:])
	q.chunks[n], q.chunks, q.len = q.chunks[n][:rest], q.chunks[:n+1], length
}
