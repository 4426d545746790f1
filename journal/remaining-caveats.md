# Caveats that became mechanisms, and three that cannot

| Fault | Rejected | Chosen |
|---|---|---|
| A server on a copy of the store served it while no controller answered. | Always waiting for a controller makes a restart depend on it. A record in the data directory is gone with the disk. | The store records where a controller last accepted each server. A copy carries the original's location. |
| A controller on an empty store answered `database_not_found`. | Waiting for a refused handshake fails if the servers use another controller. | It denies nothing until a server has joined. |
| Markers of controllers and log servers stayed. | Expiry needs a periodic PUT per process, and breaks the routes of clients that outlive their controller. | The markers move into one bounded list. No liveness test is needed. |
| A resumed server answered reads of a deleted database. | A flag that a timer or SIGCONT sets loses the race with the reactors. A check at the start of a turn misses a suspension within it. | A deadline that a ticker advances is compared just before each write to a socket. That adds one clock read per write, and none per page. |
| Slow streams held all stream memory. | Dropping them lets two slow clients end each other's streams forever. | A slow stream uploads its slice and gives up its memory while another is refused. |

## The exit of a process on a frozen file system

On an ext4 image frozen with `fsfreeze`, a test program blocked one thread in `mkdir` and then called `exit_group`. `waitpid` reported nothing for
3 s, nothing for 2 s more after SIGKILL, and status 0 right after the thaw. Linux reports a process only when all its threads have ended, and no signal ends that wait.

A thin parent process could exit in time. But systemd waits for the whole cgroup and a container for its PID namespace, so neither would see a
difference, and SIGSTOP and `/proc` would address the wrong process. It was not built.

## Erasure below a damaged page

If a retained page needs damaged bytes, an image of its partition cannot be made. Dropping the files anyway would turn a fault that a restored object
repairs into a loss. Rewriting each intact file with only the unreadable pages' records would erase most of the rest, and was not built. An image is instead
tried once per erasure period, and succeeds as soon as the object is back or those pages are overwritten.

## Bucket pairing

Sixteen starts of a real controller on three object servers tried copies of either bucket, another combination's id, and outdated ids after a move and a
move back. None was wrongly accepted. One gap remains: release 0.1.0 records no pairing, so the first upgraded node is believed even on a copy of the main bucket.
That state is the same as an upgrade after a crash, which must work without a new option.
