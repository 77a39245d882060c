from ed import sub
sub('node/kvservice/stream.go','NewTask(reactor.Requests, st.flush)','NewTask(7, st.flush)')
f='network/reactor/queues.go'
sub(f,'	class := t.class\n','	class := t.class\n q.work += t.takes\n if class == 7 { class = Requests\n if xp.On(1) { class = Replication }}\n')
sub(f,'t.next, nil\n','t.next, nil\n q.work -= t.takes\n')
sub(f,'	served      Class\n','	served      Class\n work time.Duration\n')
sub('network/reactor/task.go','	queuedAt, due ','	queuedAt, takes, due ')
f='network/reactor/reactor.go'
sub(f,'		if w.since, t.running = never','t.takes += (min(r.now()-w.since, lateAfter)-t.takes)/8\n		if w.since, t.running = never')
sub(f,'	if now-r.ready.since() > lateAfter*','	if n := time.Duration(r.awake()); xp.On(0) && r.ready.work > lateAfter*n*(n+1) || now-r.ready.since() > lateAfter*')
sub('ranges/replica/lead.go','		r.lead.handingOff, r.lead.deadline = true, now+handoffTime\n','		r.lead.handingOff, r.lead.deadline = true, now+handoffTime\n if xp.On(2) && r.holder.Recent { r.wake(true) }\n')
sub('ranges/replica/replica.go','	r.urgent.Store(false)\n','	if !xp.On(3) || r.Holder() != nil && r.lead != nil || r.hint.Holder != 0 && r.hint.Holder != r.env.Store { r.urgent.Store(false) }\n')
sub('ranges/replica/sync.go','	outgoing.WantsSync, outgoing.Entries = true','	r.lastSync = r.env.Syncs.next()\n	outgoing.WantsSync, outgoing.Entries = true')
sub('ranges/replica/replica.go','	urgent  atomic.Bool\n','	urgent  atomic.Bool\n lastSync uint64\n')
sub('ranges/replica/messages.go','		r.pollGroup(outgoing, now)\n','		r.pollGroup(outgoing, now)\n if xp.On(4) && r.Urgent() && r.lastSync >= r.env.Syncs.next() { outgoing.WantsSync = true }\n')
sub('ranges/replica/lead.go','r.holder.Recent','time.Duration(r.traffic.requests.Load()-r.lead.requests)*2*time.Millisecond > now-r.lead.since')
sub('ranges/replica/lead.go','	ordered, served bool\n','	ordered, served bool\n requests uint64\n since time.Duration\n')
sub('ranges/replica/lead.go','	r.trust.term = term\n','	r.trust.term = term\n r.lead.requests, r.lead.since = r.traffic.requests.Load(), now\n')
