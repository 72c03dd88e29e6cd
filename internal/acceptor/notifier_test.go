package acceptor

import "testing"

func TestBulkNoticesAreSentOnceBeforeLastRound(t *testing.T) {
	for volumeCount, expectedCount := range map[int]int{minBulkNoticeCount - 1: noticeCount, minBulkNoticeCount: 2} {
		lists, counts := make([]waitList, volumeCount), map[*waitList]int{}
		for noticesLeft := range noticeCount {
			var due []notice
			for index := range lists {
				lists[index].key[0], lists[index].noticesLeft = byte(index), noticesLeft
				due = append(due, notice{list: &lists[index]})
			}
			for _, n := range thinBulkNotices(due, 0) {
				counts[n.list]++
			}
		}
		for index := range lists {
			if count := counts[&lists[index]]; count != expectedCount {
				t.Errorf("volume %d of %d had %d notices, expected %d", index, volumeCount, count, expectedCount)
			}
		}
	}
}
