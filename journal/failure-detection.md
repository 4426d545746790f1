# Failure detection and the order of recovery

## Problem

A destroyed server's 2,000 databases must serve again within 5 s, detection included. A false
failover is safe but expensive: it fences a healthy process and makes its databases cold. The
likely causes of false suspicion are on the controller's side: a pause, a partition, a takeover or
an object store outage.

## Options

| Option | Verdict |
|---|---|
| Compare the time of the last heartbeat with the clock | After SIGCONT of the controller, every server looks dead. |
| Phi accrual | It adapts the timeout, but the budget fixes the timeout anyway, and it does not tell whose fault the silence is. |
| Ping a suspect before declaring it failed | Over TCP, any partition that stops heartbeats stops the ping too. |
| Count ticks of the detector's own loop, and hold while the controller has a reason to doubt itself | Chosen |

None of the rejected options was built.

## Details that the first sketch got wrong

- Servers that are lost together cross the timeout up to one heartbeat interval apart, so the first
  would be failed over before the majority rule saw the others. A server therefore counts toward
  the majority at half the timeout.
- The same happens in reverse when a partition heals: one heartbeat arrives first, and the other
  server is then one silent server of two. A failure needs a full timeout of silence *and* a full
  timeout without self-doubt.
- A controller that is cut off from object storage but not from the servers would keep their
  heartbeats while the standby takes over and sees none. It records them but answers `unavailable`,
  so the servers try the other controller.
- A server that is cut off from object storage still sends heartbeats. They carry the stall time of
  its log.

## Order of recovery

There is no priority queue. Three sources start the same idempotent move, each with its own limit:
a client's lookup (none), the sealed log's list of uncovered databases (256), and a sweep over the
rest (64). A purely lazy sweep was rejected: the routes of idle databases would name a dead server
indefinitely, and it could never be removed.
