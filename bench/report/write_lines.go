package report

import (
	"bufio"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"strconv"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

// Above these counts, lookups.jsonl keeps a seeded sample of about that many lines.
const (
	maxCallLineCount  = 1_000_000
	maxWatchLineCount = 250_000
)

// writeFile calls write with a buffered writer, whose errors it reports.
func writeFile(path string, write func(*bufio.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(file, 1<<20)
	return errors.Join(write(writer), writer.Flush(), file.Close())
}

func appendString(line []byte, prefix, text string) []byte {
	quoted, _ := json.Marshal(text) // encoding a string cannot fail
	return append(append(line, prefix...), quoted...)
}

func appendTime(line []byte, prefix string, at history.Time) []byte {
	return strconv.AppendInt(append(line, prefix...), int64(at), 10)
}

func writeTerms(path string, h *history.History) error {
	return writeFile(path, func(writer *bufio.Writer) error {
		for index := range h.Terms {
			term := &h.Terms[index]
			line := appendString(writer.AvailableBuffer(), `{"volume":`, h.GetVolumeLabel(term.Volume))
			line = appendString(line, `,"server":`, h.Manifest.Hosts[term.Host].Name)
			line = strconv.AppendUint(append(line, `,"token":`...), term.Token, 10)
			line = appendTime(line, `,"start_ns":`, term.Start)
			line = appendTime(line, `,"end_ns":`, term.End)
			line = append(append(append(line, `,"end_reason":"`...), term.Reason.String()...), "\"}\n"...)
			if _, err := writer.Write(line); err != nil {
				return err
			}
		}
		return nil
	})
}

// writeLookups writes all stale answers and a sample of the others. Of merged answers, the
// first and the last are known.
func writeLookups(path string, h *history.History, result *checker.Result) error {
	watchLineCount := 0
	for index := range h.Lookups {
		if h.Lookups[index].Source == history.SourceWatch {
			watchLineCount += int(min(h.Lookups[index].Count, 2))
		}
	}
	callShare := maxCallLineCount / float64(max(result.Report.Checked.LookupCalls, 1))
	watchShare := maxWatchLineCount / float64(max(watchLineCount, 1))
	random := rand.New(rand.NewPCG(h.Manifest.Seed, 0))
	return writeFile(path, func(writer *bufio.Writer) error {
		isStale := map[history.Answer]bool{}
		for _, answer := range result.StaleLookups {
			isStale[answer] = true
			writeLookup(writer, h, answer)
		}
		writeSample := func(lookup *history.Lookup) {
			share := callShare
			if lookup.Source == history.SourceWatch {
				share = watchShare
			}
			answers := [2]history.Answer{lookup.Answer, lookup.Answer}
			answers[1].Call, answers[1].Return = lookup.LastCall, lookup.LastReturn
			for _, answer := range answers[:min(lookup.Count, 2)] {
				if random.Float64() < share && !isStale[answer] {
					writeLookup(writer, h, answer)
				}
			}
		}
		for batchIndex := range h.GetLookupBatchCount() {
			if err := h.VisitLookupBatch(batchIndex, writeSample); err != nil {
				return err
			}
		}
		return nil
	})
}

func writeLookup(writer *bufio.Writer, h *history.History, answer history.Answer) {
	line := appendString(writer.AvailableBuffer(), `{"volume":`, h.GetVolumeLabel(answer.Volume))
	line = appendTime(line, `,"call_ns":`, answer.Call)
	line = appendTime(line, `,"return_ns":`, answer.Return)
	if answer.Holder == history.NoHost {
		line = append(line, `,"holder":null`...)
	} else {
		line = appendString(line, `,"holder":`, h.Manifest.Hosts[answer.Holder].Name)
	}
	_, _ = writer.Write(append(line, "}\n"...)) // Flush returns the error
}
