package route

import "context"

// Go runs a task whose context ends when the router closes, and reports false if it has closed already. Close waits for the task.
func (r *Router) Go(task func(context.Context)) bool { return r.tasks.Go(task) }
