package cli

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// newByteBar is newCountBar for bytes.
func newByteBar(total int64, description string) *progressbar.ProgressBar {
	return newCountBar(total, description, progressbar.OptionShowBytes(true))
}

// newCountBar shows only on a terminal. A total of -1 is unknown.
func newCountBar(total int64, description string, options ...progressbar.Option) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total, append(options,
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetDescription(description),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
		// Otherwise a goroutine of the bar's own draws it, and races with its end.
		progressbar.OptionSetSpinnerChangeInterval(0),
	)...)
}

// progress never fails a read, as the bar would if a file grew past its first size.
type progress struct{ bar *progressbar.ProgressBar }

func (p progress) Write(b []byte) (int, error) {
	_ = p.bar.Add(len(b))
	return len(b), nil
}
