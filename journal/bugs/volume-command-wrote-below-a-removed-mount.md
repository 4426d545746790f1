# A volume's command wrote to the local disk after a lazy unmount

- **Found by** the developer of [an earlier fix](volume-unmounted-its-successor.md), a model.
- **Symptom:** between `umount --lazy` and the supervisor's reaction, the command could create and sync a file in the directory below the mount.
- **Cause:** only a check after the fact kept the command from that directory.
- **Fix:** the directory has no write permission while it is covered. That stops each command without `CAP_DAC_OVERRIDE`, such as PostgreSQL, which refuses to run as root.
- **Rejected, for root:** an immutable directory, or a read-only mount below the volume's. Both outlast a `SIGKILL`, after which `rmdir`, or one `umount`, no longer cleans up.
- **Cost:** after a `SIGKILL` the directory stays read-only. A start without root restores the owner's write permission.
- **Later:** a command that runs as root gets [a mount namespace](../volume-confinement.md#root-after-a-lazy-unmount).
- **Left:** a renamed parent directory ([limits](../volume-limits.md#paths-that-cease-to-lead-to-the-volume)).
- **Test:** `unprivileged_command_writes_no_local_file_after_a_lazy_unmount`.
- **Follow-up, found by the tester of this fix, a model:** each start made a read-only mount point writable. Only a start without root does, which needs that permission (`read_only_mount_point_keeps_its_mode`).
