package grow

import (
	"slices"
	"testing"
)

func TestByKeepsAllThatGrowDoes(t *testing.T) {
	const step = stepBytes / 8
	for _, size := range []int{0, 3, step - 1, step, step + 1, 3*step + 7} {
		for _, n := range []int{0, 1, size, 2 * step} {
			old := make([]int64, size)
			for i := range old {
				old[i] = int64(i + 1)
			}
			got := By(old[:size/2], size-size/2+n)
			want := append(slices.Clone(old), make([]int64, n)...)
			if len(got) != size/2 || !slices.Equal(got[:size+n], want) {
				t.Errorf("%d elements and %d more: the contents differ", size, n)
			}
		}
	}
}
