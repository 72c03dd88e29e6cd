package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const handoverProgressInterval = time.Second

type resultKey struct {
	volume placement.VolumeKey
	goal   handover.Goal
}

// handoverReport collects the results of a handoverSession. The client's event loop adds them.
type handoverReport struct {
	// ids has the IDs that are known. The acceptors have only keys.
	ids map[placement.VolumeKey]placement.VolumeID

	mutex sync.Mutex
	// latest has the last outcome of each request, and results the one that is reported. Both lack the volumes that a
	// rebalance leaves unchanged, which can be millions.
	latest                      map[resultKey]handover.Outcome
	results                     map[resultKey]handover.Result
	counts                      map[handover.Outcome]int
	requestCount, finishedCount int
}

func newHandoverReport() *handoverReport {
	return &handoverReport{
		ids: map[placement.VolumeKey]placement.VolumeID{}, counts: map[handover.Outcome]int{},
		latest: map[resultKey]handover.Outcome{}, results: map[resultKey]handover.Result{},
	}
}

func (r *handoverReport) beginPass(requestCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount += requestCount
}

func (r *handoverReport) addResult(result handover.Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.finishedCount++
	key, isUnchanged := resultKey{result.Volume.Key, result.Goal}, result.Outcome == handover.OutcomeUnchanged
	if isUnchanged && result.Goal == handover.GoalRebalance {
		r.counts[result.Outcome]++
		return
	}
	r.latest[key] = result.Outcome
	if isUnchanged && r.results[key].Outcome == handover.OutcomeMoved {
		return
	}
	r.storeResult(key, result)
}

func (r *handoverReport) storeResult(key resultKey, result handover.Result) {
	if previous, isRepeated := r.results[key]; isRepeated {
		r.counts[previous.Outcome]--
	}
	r.results[key] = result
	r.counts[result.Outcome]++
	maps.DeleteFunc(r.counts, func(_ handover.Outcome, count int) bool { return count == 0 })
}

// listFailures returns the failed requests that a deletion would make unnecessary.
func (r *handoverReport) listFailures() map[placement.VolumeRef][]handover.Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	failures := map[placement.VolumeRef][]handover.Result{}
	for _, result := range r.results {
		if !result.Outcome.IsSuccess() && result.Goal != handover.GoalTransfer {
			failures[result.Volume] = append(failures[result.Volume], result)
		}
	}
	return failures
}

func (r *handoverReport) markDeleted(failure handover.Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	failure.Outcome, failure.ErrorText = handover.OutcomeDeleted, ""
	r.storeResult(resultKey{failure.Volume.Key, failure.Goal}, failure)
}

// getOutcome returns "" before the first result.
func (r *handoverReport) getOutcome(volume placement.VolumeKey, goal handover.Goal) handover.Outcome {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latest[resultKey{volume, goal}]
}

func (r *handoverReport) formatProgress() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	parts := []string{fmt.Sprintf("%d of %d requests finished", r.finishedCount, r.requestCount)}
	for _, outcome := range slices.Sorted(maps.Keys(r.counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", r.counts[outcome], outcome))
	}
	return strings.Join(parts, ", ")
}

// startProgress prints a line per handoverProgressInterval, and a last one in stop.
func (r *handoverReport) startProgress(output io.Writer) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var printer sync.WaitGroup
	printer.Go(func() {
		for ticks := time.Tick(handoverProgressInterval); ctx.Err() == nil; {
			select {
			case <-ticks:
			case <-ctx.Done():
			}
			fmt.Fprintln(output, r.formatProgress())
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}

// findIDs completes ids from file, if that exists.
func (r *handoverReport) findIDs(ctx context.Context, file inventory.File) error {
	missing := map[placement.VolumeKey]bool{}
	for key := range r.results {
		if _, isKnown := r.ids[key.volume]; !isKnown {
			missing[key.volume] = true
		}
	}
	if len(missing) == 0 {
		return nil
	}
	ids, err := file.ListIDs(ctx)
	for _, id := range ids {
		if key := placement.GetVolumeKey(id); missing[key] {
			r.ids[key] = id
		}
	}
	if errors.Is(err, inventory.ErrNoInventory) {
		return nil
	}
	return err
}

// handoverRow is one result in the output.
type handoverRow struct {
	// ID is empty unless the arguments or the inventory have it.
	ID        string           `json:"id,omitempty"`
	Key       string           `json:"key"`
	Action    string           `json:"action"`
	Outcome   handover.Outcome `json:"outcome"`
	Holder    string           `json:"holder,omitempty"`
	Successor string           `json:"successor,omitempty"`
	Token     uint64           `json:"token,omitempty"`
	Error     string           `json:"error,omitempty"`
}

func (r *handoverReport) listRows() []handoverRow {
	rows := make([]handoverRow, 0, len(r.results))
	for key, result := range r.results {
		row := handoverRow{
			Key: hex.EncodeToString(key.volume[:]), Action: "hand_over", Outcome: result.Outcome,
			Holder: result.Holder, Successor: result.Successor, Token: result.Token, Error: result.ErrorText,
		}
		if id, isKnown := r.ids[key.volume]; isKnown {
			row.ID = id.String()
		}
		if key.goal == handover.GoalRemoveCopy {
			row.Action = "remove_copy"
		}
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(a, b handoverRow) int {
		return cmp.Or(cmp.Compare(a.Action, b.Action), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Key, b.Key))
	})
	return rows
}

// writeHandoverRows separates the fields by tabs, so that the commands that read lists can read the output.
func writeHandoverRows(output io.Writer, rows []handoverRow) error {
	buffered := bufio.NewWriter(output)
	for _, row := range rows {
		fields := []string{cmp.Or(row.ID, "key:"+row.Key), row.Action, string(row.Outcome), cmp.Or(row.Holder, "-"), cmp.Or(row.Successor, "-")}
		if row.Error != "" {
			fields = append(fields, fmt.Sprintf("error: %q", row.Error))
		}
		fmt.Fprintln(buffered, strings.Join(fields, "\t"))
	}
	return buffered.Flush()
}

// printHandoverReport returns an error unless every result is a success. No job may be running.
func printHandoverReport(command *cobra.Command, report *handoverReport, file inventory.File) (err error) {
	if err := report.findIDs(context.WithoutCancel(command.Context()), file); err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "warning: some volumes are shown by their keys:", err)
	}
	rows, failedCount := report.listRows(), 0
	for outcome, count := range report.counts {
		if !outcome.IsSuccess() {
			failedCount += count
		}
	}
	if isJSONOutput(command) {
		err = json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"counts": report.counts, "failed_count": failedCount, "volumes": rows})
	} else {
		err = writeHandoverRows(command.OutOrStdout(), rows)
	}
	if err == nil && failedCount > 0 {
		err = fmt.Errorf("requests that have failed: %d", failedCount)
	}
	return err
}
