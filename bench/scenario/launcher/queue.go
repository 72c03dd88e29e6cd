package launcher

import "sync"

// serialQueue runs tasks one at a time in order, without blocking the caller. It has a
// goroutine only while it has tasks. Its length is bounded by the commands of the scenario.
type serialQueue struct {
	mutex     sync.Mutex
	tasks     []func()
	isRunning bool
}

func (q *serialQueue) addTask(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = append(q.tasks, task)
	if !q.isRunning {
		q.isRunning = true
		go q.runTasks()
	}
}

func (q *serialQueue) runTasks() {
	for {
		q.mutex.Lock()
		tasks := q.tasks
		q.tasks, q.isRunning = nil, len(tasks) > 0
		q.mutex.Unlock()
		if len(tasks) == 0 {
			return
		}
		for _, task := range tasks {
			task()
		}
	}
}
